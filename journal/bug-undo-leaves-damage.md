# An undo left damage that nobody had written since

A model that wrote none of the code found this.

**How it showed.** It listed a document whose shard key a client changed meanwhile, one that an orphan kept from its shard, and sometimes one that clients kept locked.

**Cause.** It knew nothing after its horizon, and tried each obstacle once.

**Fix.** It now [reads the oplog](undo-reads-the-oplog.md), and so follows a shard key. It waits for an orphan if MongoDB deletes those within a minute.

**Test.** `UndoFaultsIT.documentsThatMoveWhileItRunsAreFollowed` and `UndoIT.anOrphanThatGoesSoonIsWaitedFor`.

**Still open.** With the default delay an orphan stays for 15 minutes (`UndoIT.anOrphanThatStaysDoesNotStopTheUndo`, an expected failure). Waiting would hold the lock that long in an
emergency. Deleting it is unsafe: older queries may still read it, and it looks just like a copy that an incoming migration has made.
A document that clients' transactions hold without a break for 20 s is still listed too, as a transaction cannot queue for a lock.
