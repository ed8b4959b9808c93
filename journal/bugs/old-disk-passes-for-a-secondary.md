# A disk from before a restore by files passed for a healthy secondary

Found by the checker.

- **How it showed.** It served until it reached the arm, and exited. A second member that was taken down meanwhile cost the shard its majority.
- **Cause.** Its agent looked for a missed restore only after a crash.
- **Fix.** `OldDisk` judges each new run. If the group's oplog has an arm ahead of the member and no files will come, `status` says so, and it is synced afresh once it can be spared.
- **Not chosen.** Going by the arm's notice alone, as a restore can end between the two.
- **Second find,** by a model that wrote none of the code. It still showed as a secondary for as long as it could not be spared, or its supervisor won the lock: minutes.
  And an agent that paused between its decision and the `shutdown` stopped it though a peer had been lost meanwhile.
- **Second fix.** The agent puts it into maintenance mode at once, and asks again whether it can be spared just before it sends the `shutdown`. No server can check that for it, so a pause between those two still costs a restart.
- **Wrong guess.** That an agent which dies would leave that mode on. It ends with the process, which exits at the arm.
- **Left.** The seconds until its agent has seen it, or all the time if none runs. The disk was copied before the restore, so nothing on it can keep `mongod` from starting.
- **Test.** `SimulationTest.aMemberWithAnOldDiskIsSyncedAfreshBeforeItGetsToTheRestore`, the three tests after it, `MongoMemberServerIT.aMemberInMaintenanceServesNothingButStillMakesAMajority`, and `MongoMemberServerIT.onlyTheArmItselfCountsAsOne`.
- **A fault in that fix,** found by a model that wrote none of the code. Maintenance mode outlives the agent, and the next one judged only a member that served, so it never synced this one. It now judges one in maintenance too: `SimulationTest.andALaterAgentSyncsIt`.
