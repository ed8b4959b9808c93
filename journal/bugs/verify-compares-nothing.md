# `verify` passed what it had not compared

Found by a model that wrote none of the code, with the log further behind than the snapshot window, and with a changed capped collection on MongoDB 7.0. It said done both times.

**Cause.** Every error of the server became a line under `skipped`, which the exit status ignored.

**Fix.** Only an exclusion or DDL excuses a collection. Where there are no snapshots, plain reads take turns with folds, and only versions that last count, so a busy capped collection raises no alarm.

**Test.** `VerifyDuringDdlIT.whatTheServerWillNotReadForAnotherReasonFailsTheCheck`, `UnloggedChangesIT.verifyComparesACappedCollectionThatHasNoSnapshots` and `UntimedComparisonTest`.
