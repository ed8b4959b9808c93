# `init` undid a withdrawal or an exclusion that was made while it ran

Found by the first runs of `MoveSimulation`, and not tried on a real cluster.

- **How it showed.** A withdrawal that was confirmed during a move was missing from the new store. An `init` that was paused, as at its prompt, put back the exclusions that another had changed meanwhile.
- **Cause.** Only the settings were saved by compare-and-set. The cluster's copy of the store's records, the store's exclusions and the rules were overwritten before that, and the next try read what the first had written.
- **Fix.** Each of those writes is conditional on what was read. A try begins its writes by rewriting the settings as they are, so that no earlier try can still succeed. One that names exclusions ends by writing them again on both sides.
- **Tests.** `SimulationTest.everySeedOfMovesKeepsThem`, the mutant `NO_CONDITION_FOR_A_MOVE`, and `StoreMoveTest.oneThatWaitedAtItsPromptUndoesNoExclusion`.
