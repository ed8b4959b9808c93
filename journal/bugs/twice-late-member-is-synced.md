# A member that missed two restores by files was synced afresh

Known when it was written, and listed by a model that wrote none of the code.

- **How it showed.** It had fetched both arms, and its group could not commit for a moment.
- **Cause.** The agent asked twice whether the others can commit: first to cut the oplog, and then to sync. If they came back between the two, it synced.
- **Wrong guess.** That the second arm leaves no chance of a checkpoint. The cut removes it.
- **Fix.** While a cut can still help, the agent waits for that alone.
- **Test.** `SimulationTest.aMemberThatMissedTwoRestoresFollowsWithoutASync`. The simulation's other seeds no longer excuse such a sync.
