# The plan took updates for documents

- **How it showed.** For 750 million small documents the plan named 85 GB of disk, and 42 were used. Progress showed totals a sixth above the data's size. It was never released.
- **Cause.** Where a fold costs more than a few MB, the plan's figure counted each stored byte of an update as a byte of documents. Updates were a third of that store. With 4.3 million such documents it said 487 MB for 231.
  Progress counted the stored bytes too.
- **Fix.** The figure for a person always folds, for one shard. At 750 GB that computes to 160 MB of indexes. The eight spots that are folded have the same share of updates as all 24.
  A build scales its progress by the documents' bytes in the stretches that it has finished.
- **Test.** `DiskNeedTest.smallDocumentsUnderManyUpdatesAreOverratedByLessThanHalf`.
