# A late member that fell off the oplog as it took its files stayed too stale

Found by a model that wrote none of the code, with the first test of that path.

- **How it showed.** In the simulation, the member took its files, could find no source, and stayed `RECOVERING`. Nothing synced it afresh.
- **Cause.** It told its step only every 5 s, so its row still said "building". The others end the wait for a build that the oplog has passed, and its own agent then stopped looking after it.
- **Fix.** A new step is written at once, before the swap.
- **Wrong guess.** That the others had taken it for a member that follows again.
- **Cost.** One more write of its row.
- **Test.** `SimulationTest.aLateMemberThatFallsOffTheOplogAsItTakesItsFilesIsSyncedAfresh`.
