# A time series in MongoDB 9.0's form was stored wrongly

Found by a model that wrote none of the code, on 8.3.7 with `featureFlagCreateViewlessTimeseriesCollections`. A full backup failed after 132 s with a message about a hint.
A series made after the backup was stored wrongly, and the next backup was done. Only the self-check withdrew it.

**Cause.** Such a series keeps its buckets under its own name, and Cutline knew them only by the prefix `system.buckets.`. Only `init` looked at the server's release, so an upgrade brings that form unannounced.

**Fix.** An agent whose member has an unknown series stands back from everything but restores, and the log, the backup and the copy each check again.
The log's epoch stays open, so an upgraded agent goes on with no gap.

A collection with that form, or with an option outside a fixed list, fails the backup by name. The log withdraws it before the slice with its creation is stored, and marks its entry as an excluded one is.
The mark follows a rename, which a withdrawal does not. The withdrawal stops a whole restore, which the mark alone would let pass without the collection.
Ending the epoch, as for an unknown oplog entry, would have cost every other collection those times.

**Tests.** `UnknownToThisReleaseIT`, and `SlicerTest.aCollectionOfAnUnknownFormIsWithdrawnBeforeItsCreationIsStored`.
