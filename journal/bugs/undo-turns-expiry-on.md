# Undoing a partial rewind turned on an expiry that was off

Found by a model that wrote none of the code.

- **How it showed.** A clustered collection or a time series had an expiry at T, which was later turned off. After a rewind to T with `--only`, a restore to the printed
  time said done, set T's expiry, and the server deleted the old documents.
- **Cause.** The rewind dated its pause of expiry from the time for undoing it, and the collection kept its UUID. So the second restore took "no expiry" for that pause's hold.
- **Fix.** A restore dates the pauses that it begins and ends from its switch, which is after every earlier restorable time. A pause now excludes its start and includes
  its end, so the printed time is also right for one that release 0.2.0 recorded. The moments between that time and the start of such a restore's changes are not.
- **Tests.** `ExpiryIT.undoingARewindLeavesAnExpiryOffThatWasOff` and `TtlPausesTest.aPauseBeginsAndEndsJustAfterItsTimes`.
