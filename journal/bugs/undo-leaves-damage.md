# An undo left damage that nobody had written since

A model that wrote none of the code found this.

**How it showed.** It listed a document whose shard key a client changed meanwhile, one that an orphan kept from its shard, and one that transactions kept locked for 20 s.

**Cause.** It knew nothing after its horizon, and tried each obstacle once.

**Fix.** It [reads the oplog](../undo-reads-the-oplog.md), and so follows a shard key. It postpones a locked document, and then tries for longer than a transaction may live.
It deletes an orphan that is in its way (`OrphanDeletion`).

**Why that delete is safe.** The copy that an incoming migration has made looks just like an orphan, and deleting it would lose the document. The shard's
`config.rangeDeletions` tells them apart: a task is `pending` until its move is decided, and no move into the range starts while a task exists. The proof could be stale when
the delete arrives, so one transaction reads the copy before the proof and deletes it afterwards. If it was replaced in between, that is a write conflict.

**Test.** `UndoFaultsIT.documentsThatMoveWhileItRunsAreFollowed`, and in `UndoIT`: `anOrphanThatStaysDoesNotStopTheUndo`, `theCopyOfARangeThatIsMovingInIsNoOrphan` and
`aLockedDocumentIsWaitedForAndHoldsUpNoOther`. The checker accepts neither an orphan nor a busy client as a reason.

| Considered | Why not |
|---|---|
| Waiting for MongoDB to delete the orphan, the first attempt | It would hold the lock for 15 minutes in an emergency |
| Bringing the range's deletion forward | Older queries on secondaries would lose the whole range, and not only a document that is moving anyway |
| Waiting for a locked document without limit | The server has no queue for a document, so a client that leaves no gap would stop every backup |
