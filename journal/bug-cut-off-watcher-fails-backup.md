# An agent that was cut off failed the backup of a group that only lagged

Found by the simulation, in seed 1234, when a fix added requests to the log's takeover. It is open, and has not been shown on real servers.

**Cause.** A watcher that cannot reach the config group goes by its log alone. A takeover and then a lagging majority kept the first slice back for over 35 s.

**Tried.** Calling the oracle wrong, as a group that commits nothing for 35 s is lost. The seed still failed with that excuse, so it was taken out again.

**Test.** `SimulationTest.aCutOffAgentFailsNoBackupOfAGroupThatOnlyLags`, an expected failure. The runs that never put a bucket back keep their earlier order of requests, which does not meet it.
