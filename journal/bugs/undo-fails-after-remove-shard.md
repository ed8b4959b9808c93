# An undo failed after a shard was removed

A model that wrote none of the code found this.

**How it showed.** It did a part, held the lock for two minutes and failed, every time.

**Cause.** Parts went to the shards with the most log, whether or not they still existed.

**Fix.** Only present shards get one, and the leader if none had any of the collection.

**Test.** `UndoAmidMovesIT.onlyShardsThatStillExistGetWork`.
