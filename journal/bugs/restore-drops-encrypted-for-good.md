# A restore dropped a newer encrypted collection for good

Found by a model that wrote none of the code.

- **How it showed.** A collection with Queryable Encryption was created after T. The restore dropped it, and printed a time for undoing. A restore to that time was refused, as none can put such a collection in place.
- **Cause.** `WayBack` asked whether the store had what would be replaced, and not whether a restore could use it. Backups name such a collection, but none need have run since it was made.
- **Fix.** The command, the leader's start and its last look before the switch each list such collections, and refuse to drop one unless there is `--no-undo`.
- **Later.** With `--from` the command did not look, so a dry run passed what the leader refused. It now looks whenever the cluster has a store.
- **Not chosen.** Testing every live collection with `Unsupported`. Its other forms come from old servers, and so fail the first backup; or are withdrawn by the log, which already refuses; or have a reserved name, which no restore touches.
- **Cost.** One more `listCollections` for each database, at each of the three. The last is under the block, and asks only databases that lose a collection.
- **Test.** `PlanAndUndoIT.aCollectionThatNoRestoreCouldBringBackIsDroppedOnlyWithoutAnUndo`.
