# An undo overwrote a value that was changed and changed back

A model that wrote none of the code found this.

**How it showed.** A client set the stock to 5 and then to 0 while the undo ran. The undo wrote 70, and listed it afterwards.

**Cause.** The merge knew the log up to the horizon and the live value, and nothing between.

**Fix.** Each transaction reads the oplog before it commits; see [the design](../undo-reads-the-oplog.md).

**Test.** `UndoFaultsIT.whatAClientChangesAndChangesBackWhileItRunsIsKeptAndListed` and `WriteBacklogTest`.
