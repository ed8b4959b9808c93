# A `movePrimary` in the switch left the cluster dirty and blocked

Found by a model that wrote none of the code.

- **How it showed.** A client moved a database while a whole restore was switching. The restore failed in a mixed state, and writes stayed blocked.
- **Cause.** The write block lets `movePrimary` through. It gives each unsharded collection a new UUID, staging included, and the frozen plan is made of UUIDs.
- **Fix.** The switch waits for a move that is running. When it then finds other UUIDs, it looks in the oplogs for the move's copies, and carries the plan out with those.
- **Why it does not say done.** The move's own inserts and index builds look like a client's, so the proof cannot cover the copies. The restore ends as it does
  after a write past the block: every document is restored, the cluster is clean and takes writes, and the exit status is 1.
- **Not chosen.** A collection of the same name on the recipient should stop a move. That takes one for each database on each shard, in every restore.
- **Test.** `NewUuidIT.aMovePrimaryDuringTheSwitchLeavesTheClusterRestoredAndInUse`, before and after the database's own renames.
