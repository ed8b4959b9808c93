# A partial restore promised an undo that lacked a large transaction

Found by a model that wrote none of the code.

- **How it showed.** A client committed over 16 MB during an unblocked switch. The restore discarded that and said "To undo it", though no restorable time had those writes.
- **Cause.** Such a transaction takes several oplog entries, and only one of a rewind's has the write to its fence. To pass over the others, the search passed over every such entry, a client's too.
- **Fix.** It passes over the sessions that have a fenced entry of that kind, and no others.
- **Since then** [an open transaction](open-transaction-lost-in-switch.md) makes the restore block writes.
- **Test.** `PartialSwitchIT.aClientsTransactionOfSeveralOplogEntriesDeniesTheUndo`, and the test after it.
