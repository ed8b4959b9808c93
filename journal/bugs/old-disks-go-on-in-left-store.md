# Disks from before a move went on in the store that was left

Found by a model that wrote none of the code.

- **How it showed.** With a deployment name the agents went on there unaided, and without one the advice was a take-over of that store. The backups since the move were not listed, and were refused as a gap in the log.
- **Cause.** The store's address goes back with the disks, and a store that was left had no mark.
- **Fix.** A leading agent that sees the settings move on writes `movedTo` into the owner record of the store that it had judged to be its own. There the deployment name is no proof, so the cluster stands back and names the new store. A take-over, or a move back, removes the note.
- **Tests.** `OwnerWatchTest.oldDisksStandBackFromAStoreThatTheClusterHasLeftSince`, and the two after it.
- **Later.** The note was at first [tried only once](move-is-noted-once.md).
- **Not chosen.** A note by `init`, which cannot read an oplog and so may take a clone for the original. Following the note unaided, which would let the store's credentials choose where backups go.
