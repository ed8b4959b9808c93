# A rewind and a load gave different documents

Known since [the snapshot came in](../rewind-from-snapshot.md), and listed as a wrong answer by a model that wrote none of the code.

- **How it showed.** Only in a test, whose snapshot differed from the store in one changed document. The rewind gave the snapshot's.
- **Cause.** The store checked two documents of each batch of up to 2,500.
- **Fix.** It checks every one of a survey's first 250,000. One difference starts the shard again from the store alone.
- **Cost.** Up to that size the snapshot saves no reads. Those were 187 MB against 14 for 10,000 scattered keys. They come before the block.
- **Left.** Later documents are still sampled. The store has no digest of a single document, so checking all means reading all, and the snapshot would have no use.
- **Test.** `ShardDiffTest.theStoreOverrulesAStandInWithOneOtherDocument`, and `alsoAmongVeryMany`, which is expected to fail.
