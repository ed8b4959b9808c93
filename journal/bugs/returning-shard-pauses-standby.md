# A shard that returned to the source paused its standby

Found by a model that wrote none of the code.

- **How it showed.** A shard was removed from the source and added again. The whole standby paused, though it had a spare shard.
- **Cause.** Its idle mirror had kept its position, and took the time outside the cluster for a gap in the log.
- **Fix.** A mirror starts over unasked if its shard joined within the stretch that the log does not cover.
- **Wrong guess.** I first looked for the join in the restorable window, and the test still paused. It is now read from the config group's log.
- **Left.** A pair is still never undone, so a shard of another name needs a mirror that has never had one.
- **Test.** `StandbyChangesIT.aShardThatReturnsIsLoadedUnasked`.
