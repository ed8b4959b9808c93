# Undoing a partial restore lost the last writes

Found by a model that wrote none of the code.

**How it showed.** A client kept inserting during `restore --only`. Going back to the printed time lacked the inserts of the last seconds, and times that `list` had shown were gone.

**Cause.** The time for undoing was taken, and then the leader waited for the log and planned while writes went on. The dirty span was dated back to that time.

**Fix.** A partial restore [blocks writes if clients are at work](../blocking-a-partial-restore.md) in its scope, and takes the time under the block. The span begins when the plan is made. A write that comes later still is found in the oplogs, and the result then offers no undo.

**Test.** `PartialSwitchIT.undoingItBringsBackEveryWriteThatItDiscarded`.

The first fix searched only discarded collections, and missed a write that a rewind overwrote in place. It also took the restore's own
writes to `system.views` for a client's, and blocked for nothing.

An abandoned span now lies before the ledger's open one, and would not have closed it. `DirtySpans.copyTo` allows for that.
