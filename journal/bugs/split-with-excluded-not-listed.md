# A transaction with an excluded write was split silently

A model that wrote none of the code found this.

**How it showed.** The undo took back the order and left the outbox entry, and counted no split transaction.

**Cause.** Writes to excluded collections were left out of the log's notes, so the transaction seemed to have one write.

**Fix.** They are noted with a serial number in place of the id. Transactions that were logged earlier still lack them.

**Test.** `LogNotesTest.aWriteToAnExcludedCollectionCountsWithoutItsId`.
