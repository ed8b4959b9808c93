# The simulation no longer reached an abandoned backup

Found by a model that wrote none of the code. It took the leader's check of the lock out of `backup/Cut`, and every seed still passed.

**Cause.** One seed of the restores had met a backup that was abandoned while its store was away. Later changes moved that seed's story, and no other of 4,096 had one.
The invariant was also checked only when the lock row was written.

**Fix.** `Simulation.Abandoning` stages the story, at a random step of the backup. Every run of backups now ends by checking that each done backup chose its time under the lock.
`EndsOnceAndRightly` allows what `abandon` is for: a failed result while the store has no outcome yet, and only until the store has been told.

**Test.** `SimulationTest.everySeedWithAnAbandonedBackupKeepsThem`. Its first seed catches the mutant `NO_LOCK_FOR_THE_CUT`.
