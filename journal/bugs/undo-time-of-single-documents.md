# Undoing `restore --id` lost the last writes

Found by a model that wrote none of the code.

- **How it showed.** A client wrote to the document after the printed time and before the restore's transaction. Restoring to that time did not bring the write back.
- **Cause.** The time was taken before the transaction, as for a switch under the write block. But nothing is blocked here, and a busy document can take many tries.
- **Fix.** The transaction takes the time itself, once it has locked every document: its session's cluster time is after every other write to them, and before its commit.
  It writes that time into its ticket, so whoever reports the outcome reads it there.
- **Not chosen.** Waiting for the log to reach that time would let any shard hold up a restore that has committed. The log is confirmed just before the transaction, as it was.
- **Test.** `PartialSwitchIT.undoingSingleDocumentsBringsBackTheLastWriteBeforeTheCommit`.
