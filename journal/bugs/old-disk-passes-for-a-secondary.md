# A disk from before a restore by files passed for a healthy secondary

Found by the checker.

- **How it showed.** It served until it reached the arm, and exited. A second member that was taken down meanwhile cost the shard its majority.
- **Cause.** Its agent looked for a missed restore only after a crash.
- **Fix.** `OldDisk` judges each new run. If the group's oplog has an arm ahead of the member and no files will come, `status` says so, and it is synced afresh once it can be spared.
- **Not chosen.** Going by the arm's notice alone, as a restore can end between the two. Maintenance mode, which an agent that dies would leave on.
- **Left.** The seconds until its agent has seen it, or all the time if none runs. The disk was copied before the restore, so nothing on it can keep `mongod` from starting.
- **Test.** `SimulationTest.aMemberWithAnOldDiskIsSyncedAfreshBeforeItGetsToTheRestore`, the expected failure after it, and `MongoMemberServerIT.onlyTheArmItselfCountsAsOne`.
