# A drill failed over an equal cluster

Found by a model that wrote none of the code.

- **How it showed.** The source had a paused TTL index at the time, as every `restore --as` leaves. `verify --time` called that index different.
- **Cause.** Paused rules counted as set on the live side alone.
- **Fix.** Both sides count them, from the same list that the restore uses.
- **Test.** `DrillIT.aTtlThatWasPausedAtTheTimeIsNoDifference`.
