# A rewind and a load gave different documents

Known since [the snapshot came in](../rewind-from-snapshot.md), and listed as a wrong answer by a model that wrote none of the code.

- **How it showed.** Only in a test, whose snapshot differed from the store in one changed document. The rewind gave the snapshot's.
- **Cause.** The store checked two documents of each batch of up to 2,500.
- **First fix.** The store checked a survey's first 250,000 documents, and sampled the rest. That left the bug in large rewinds, and wherever the snapshot lacked a document whose log began with an insert.
- **Fix.** The store has no digest of a single document, so checking all means reading all, and the snapshot then saves nothing. A rewind no longer reads it.
- **Cost.** 187 MB of reads against 14 for 10,000 scattered keys. From 250,000 documents a shard, a whole rewind looks them up with writes blocked: [under 82 s against 69](../rewind-from-snapshot.md#timings) for 1,150,000.
- **Test.** `RewindFromStoreIT.aDocumentThatOnlyThePrimaryHeldIsNotKeptAmongVeryMany`.
