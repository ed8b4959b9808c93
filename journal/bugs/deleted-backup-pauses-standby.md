# Deleting a spare full backup pauses a standby

Found by a model that wrote none of the code. After `cutline delete` on the source, a ready standby refused every promotion until it was loaded anew.

- **Cause.** The mirror knew only the line of the deleted image. The store reads those times from the line before again, and no seam led from one to the other.
- **Fix.** `SourceLines` also goes by verdicts of agreement whose seam is gone, in either direction, so the standby stays ready.
  The next verdict drops those, and an image may be deleted or damaged before it has one. Then `CopyProof` compares each copy with the store, and only one that differs is loaded.
- **Wrong guess.** That the verdict goes with the image, so that the store's format had to change. It stays in the layers.
- **Cost.** That comparison reads the whole shard on both sides. The standby is not ready meanwhile, and follows only between collections. A promotion waits for it.
- **Tests.** `SourceLinesTest`, `StandbyFaultsIT.itOutlastsTheDeletionOfASpareFullBackup` and `withNoVerdictLeftItLoadsOnlyWhatDiffers`.
