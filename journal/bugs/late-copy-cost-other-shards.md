# A new shard that was copied late cost every shard those seconds

Found by a model that wrote none of the code. A shard joined with a database of its own, one of its documents changed, and its agent started after its snapshots were gone.
An order on another shard could not be had at any time between the joining and the copy.

**Cause.** `image/EarlierImage` works the shard's state at the joining out of a later copy and the log. An oplog entry does not say what a changed document was before, so one such document meant no image, and a time needs every shard.

**Fix.** That image now leaves out only the collections that it cannot know, marked as excluded ones are, and those are withdrawn until the copy. The backup keeps both images: the partial one for the times before the copy, and the copy for those after.

One image would do if the copied document stood in for the unknown one. But applying its updates a second time can change the order of its fields, and the store would hold a wrong document behind a withdrawal that can be reversed.

A second model then found that `forget` did not know a collection that a shard had come with: it read catalogs only where a span began, and the lost seconds had made one begin there. It now also reads a shard's catalog at its joining.

**Tests.** `ChangedTopologyIT.aLateCopyCostsOnlyTheCollectionsThatTheShardCameWithAndThatChanged`, and `EarlierImageTest`.

A third found that a collection renamed during the copy was refused as "excluded" under its new name. Only the names before each rename and the one in the copy's catalog were withdrawn, and that catalog is read first. Now both names of each rename are (`EarlierImageTest.alsoIfTheCopyListedItBeforeTheRename`).
