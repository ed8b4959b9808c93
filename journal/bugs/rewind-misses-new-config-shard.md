# A rewind left the damage on a new config shard

Found by a model that wrote none of the code. While a rewind prepared, the config group became a shard and took a damaged range.
The rewind reported success without touching it.

**Cause.** Only the shards that the restore began with survey. Any other new shard stops a rewind because it has no image, but the
config group has one.

**Fix.** At each horizon, a collection with a part on any other shard is loaded (`RewindPlanner`).

**Test.** `RewindAmidOthersIT.aRangeThatMovesToTheConfigGroupAsItBecomesAShardIsRestored`.
