# A rewind and a load gave different documents

Known since [the snapshot came in](../rewind-from-snapshot.md), and listed as a wrong answer by a model that wrote none of the code.

- **How it showed.** Only in a test, whose snapshot differed from the store in one changed document. The rewind gave the snapshot's.
- **Cause.** The primary held a change that went round the log, which takes a run as a standalone. The rewind ruled that out only since the time restored, and the store checks two documents of each batch of up to 2,500.
- **Fix.** The primary's process must have been up since before the image that the store's version rests on. Otherwise the rewind reads the store.
- **Tried and undone.** Checking a survey's first 250,000 documents against the store left the bug in larger rewinds, and took the saving from smaller ones. Then the snapshot was removed.
  That cost 187 MB of reads against 14 for 10,000 scattered keys. And it did not make a rewind equal a load: with differing members, a rewind leaves untouched documents as they are anyway.
- **Cost.** After a restart of the primary, rewinds read the store until the shard's next full backup.
- **Left.** A primary that already differed from the member that was copied, before that image.
- **Tests.** `RewindFromSnapshotIT.aDocumentThatOnlyThePrimaryHeldIsNotKept`, and `ShardDiffTest.theStoreOverrulesAStandInWithOneOtherDocument`, which is expected to fail.
