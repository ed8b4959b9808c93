# Readers of the log left out a shard that joined in their span

The model that was making an undo follow `movePrimary` found this, by moving a collection to a new shard. It wrote none of the code at fault.

**How it showed.** `changes` exited with 0 and counted none of the new shard's writes. Once that shard had a part of the collection, `undo`, `diff` and `find --since` ended with a `NullPointerException`.
`history` and `forget` read the same log.

**Cause.** `ClusterLog` had the groups of the span's start, and no others.

**Fix.** It has a log for each membership that overlaps the span, limited to that membership, which starts from what the shard held when it joined. A name that is used again has two.

**Test.** `UndoAmidMovesIT.theLogOfAShardThatJoinedInTheSpanIsRead`.
