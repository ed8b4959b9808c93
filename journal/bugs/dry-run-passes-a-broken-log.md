# `promote --dry-run` passed a time that `promote` refused

Found by a model that wrote none of the code.

- **How it showed.** For a kept backup whose log had expired, or a time beyond a gap, the dry run exited with 0. The promotion exited with 3, "no unbroken log", and harmed nothing.
- **Cause.** The plan read only the state at that time. Only a shard's mirror asked for the log between there and its own position.
- **Fix.** Both ask `LogBetween`, the dry run with the time that each shard last reported. Both excuse a shard that has rejoined, which is loaded anew.
- **Not chosen.** The same check before a real promotion. A report can be older than the mirror's position, and must not refuse what the mirror can do.
- **Test.** `StandbyFaultsIT.afterAGapItWaitsForLeaveToLoadAnew`.
