# A rewind writes as a router does

A rewind writes straight to each shard, because its fence is a document in the same transaction. Without a shard version, the
shard treats the collection as unsharded: it logs no shard key, tells no resharding, and writes to orphans. Three bugs came of that.

Going through a router would make every batch depend on one more process, and could not delete an orphan that holds a wanted `_id`.
So the commands carry the version instead (`ShardVersions`), as an undo's do.

- The version is read from the cluster, and not from the store. A migration that fails its commit can raise it without moving anything.
- It is used only after the ranges have been compared with the survey's. If one has moved, the collection is loaded.
- The version belongs to a command and not to its transaction. So a batch deletes with it first, and then once more without it if
  some ids were not found. That reaches the orphans, and no change stream shows it.
- A document whose `_id` is not its first field still goes in by `applyOps`, which takes no version.
