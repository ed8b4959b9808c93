# An empty staging collection was still there when a restore reported success

Found by the outside checker, in `late_commands` with seed 2.

- **How it showed.** A rewind was done, and the judge found a `cutline.staging.*` collection. The agents dropped it 12 s later.
- **Cause.** A view or an expiry time is first tried under a random staging name. The leader lost its lease before it had dropped that. Only a failed restore dropped its staging before reporting, as a successful one was taken to have renamed all of it.
- **Fix.** A successful restore that has had more than one leader drops it too. The others are spared the listing of every collection.
- **Test.** `RewindTakeoverIT.aLeaderKilledInATrialLeavesNoStagingOnceItIsDone`.
