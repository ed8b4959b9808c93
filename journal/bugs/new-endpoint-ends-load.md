# `init --endpoint` for the same store ended a running load

Found by a model that wrote none of the code.

- **How it showed.** The load was refused because "no login has chosen" the store, though both addresses worked.
- **Cause.** Its job kept the old address, which was no longer the approved one, and a restore takes a refusal as final.
- **Fix.** If the settings name another address by now, `Admission` fences the job instead. Its successor goes on at the new one.
- **Test.** `MoveIT.aNewEndpointAloneIsTheSameStore`.
