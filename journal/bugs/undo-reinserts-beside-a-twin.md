# An undo put one `_id` on two shards

A model that wrote none of the code found this.

**How it showed.** A client created a wrongly deleted order again, under another shard key, while the undo reinserted it. Nothing was listed.

**Cause.** The id was looked for once, before the transaction.

**Fix.** Before a reinsertion commits, every shard's oplog is read, and the client's document then wins. An insert between that read and the commit cannot be stopped, so `TwinFinder` lists it afterwards.

**Test.** `WriteBacklogTest`, and `UndoFaultsIT.documentsThatMoveWhileItRunsAreFollowed`. No test reaches the last window.
