# A shard that left and joined again during a rewind left the cluster mixed and blocked

Found by a model that wrote none of the code.

- **How it showed.** An empty shard was removed and added again after a rewind's first live change. The rewind failed with "needs every group's log up to now", as dirty. Either step alone was handled.
- **Cause.** The rewind knew the shards that it began with by name. So it waited for an image of the second stay, and no backup runs during a restore.
- **Fix.** `Window.withoutRejoined` passes over a second stay that has no image. Such a shard then counts as a new one: its holder surveys nothing, and a collection with a part on it is loaded.
- **The same in an undo.** It went by name too. I left that at first, and a second model ran it: the undo stopped and blamed a gap. It now uses the same window, and reads the second stay as a new shard's.
- **Test.** `ShardsComeAndGoIT.andWhenItJoinsAgainAndIsGivenARange` and `ShardJoinsAnUndoIT.andWhenOneLeavesAndJoinsAgain`.
