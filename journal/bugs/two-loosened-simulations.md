# A mutant and a pinned seed no longer tested their guards

- **How it showed.** The mutant that ignores an arm which matches nothing also left out the search after the arm, as that search alone caught a dropped tripwire. And a pinned seed stood for a scene that any change of timing replaces. It was never released.
- **Cause.** The simulation had no case in which only the first guard helps. There is one: the server refuses the arm before a majority holds the drop, and an election then rolls the drop back.
- **Fix.** `FilesSimulation.MissesTheTripwire` has that case, and the mutant removes one guard again. The bad block beside a member that missed the restore is a scenario, which fails unless some seed reaches that state.
- **Test.** `MutantsTest`, and `SimulationTest.aGroupRecoversFromABadBlockBesideAMemberThatMissedTheRestore`.
