# A shard that left before a backup was done cost every second of its stay

Found by a model that wrote none of the code. It is fixed in part.

- **How it showed.** A shard joined during a slow `backup --full`, was copied by it, took writes for 70 s, and was drained and removed. The backup was done, and those times were "in a gap in the log" for every collection. So were the times of an empty shard that was removed 1 to 14 s after `addShard`.
- **Cause.** A time needs an image of every shard that the cluster had then. Only a member of the cluster is copied, and `Cut` took only the parts of the shards at the cut.
- **Fix.** The outcome also names the finished image of a shard that has left, if no other serves its times. Its log must be unbroken through the end of its part, with no finding and the same excluded names, and its unexamined updates are looked at. The store then holds what it would if the shard had left just after the backup, so retention, kept backups and `copy` need nothing new.
- **Still open.** A shard that leaves before its image is whole. An image is also still dropped if the shard leaves while the cut waits for its log, if it joins again and is copied anew in the same backup, or if it has a namesake, as nobody can then ask [which of the two clients reached](reused-shard-name.md). These times are refused, and never wrong.
- **Considered, and not built.** An empty base, as `NewShards` assumes for an undo. That holds only for the undo's collections: a replica set can join with databases of its own, and its log does not show them. Copying the shard after it has left would need its agents to work for a cluster that no longer lists it.
- **Cost.** One more read of the leases for each cut, and the image stays until the shard's times expire.
- **Test.** `DepartedShardTest.oneThatJoinedDuringABackupAndWasCopiedByItKeepsItsSeconds` and the three after it. `oneThatLeavesBeforeItIsCopiedKeepsItsSeconds` is the expected failure.
