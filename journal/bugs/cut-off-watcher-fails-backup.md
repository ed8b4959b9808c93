# An agent that was cut off failed the backup of a group that only lagged

Found by the simulation, in seed 1234, when a fix added requests to the log's takeover. It has not been shown on real servers.

**Cause.** A watcher that cannot reach a group went by its log alone. A takeover and then a lagging majority kept the first slice back for over 35 s.

**Fix.** Alone, that watcher cannot tell this from a lost majority, so it asks. After 10 s it puts a doubt in the store, and any watcher that then finds the group well deletes it.
It fails the backup only if the doubt has stood for 15 s. This holds for shards too. It costs a listing at each look at a still log. Older agents delete no doubt and raise none.

**Tried.** Calling the oracle wrong, as a group that commits nothing for 35 s is lost. The seed still failed with that excuse, so it was taken out again.
Leaving the added requests out of most runs only hid the bug, and is undone.

**Not built.** Having the watchers that reach the group write "it is well". One that is paused between its probe and that write could put a true failure off by any time.

**Tests.** `BackupEndingTest.norDoesOneThatAloneCannotReachAGroupWhoseLogStandsStill`, and `SimulationTest.aCutOffAgentFailsNoBackupOfAGroupThatOnlyLags`.
With the new requests seed 1234 passes even if no doubt is answered, so that test also stages the faults, and the mutant `NO_ANSWER_TO_A_DOUBT` must fail it.
