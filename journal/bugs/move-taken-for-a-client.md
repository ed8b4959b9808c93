# A rewind took a `movePrimary` for clients' writes, and missed real ones

Found by a model that wrote none of the code.

- **How it showed.** After a move during the rewrite, the result said "It cannot be undone exactly, as clients began to write", though none had.
- **Cause.** The move creates, fills and indexes its copies in entries that look like a client's, and the rewind then discards those copies.
- **Fix.** `Copies` knows when each original was dropped. No client can reach the copy before that, so earlier entries on it are the move's. The false alarm had
  also covered a real write to the original, so the originals are now searched too.
- **Found on the way.** With writes blocked, only the discarded collections were searched. A write past the block that a rewind took back in place was in
  no restorable time, and the undo line was printed all the same. Those collections are now searched as well.
- **Cost.** Two more searches of each shard's oplog in a sharded cluster, while any block is on.
- **Tests.** `NewUuidIT.aMovePrimaryDuringTheRewriteMakesARewindStageAgain`, `aWriteThatAMoveTookAlongStillDeniesTheUndo` and `aRewindOutlastsAnyNumberOfMoves`.
