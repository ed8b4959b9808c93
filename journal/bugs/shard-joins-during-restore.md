# A shard that joined during a restore left the cluster mixed and blocked

Found by a model that wrote none of the code.

- **How it showed.** A shard was added while staging filled, and a client's new database went to it. The switch failed with "shard extra has been removed from the target".
- **Cause.** `Hosts` listed the shards once for each holder. The same list fed every fence and every search of the oplogs, so those passed over the new shard too.
- **Fix.** `Hosts` reads `config.shards` whenever all groups are wanted, at the cost of one small read. Following each use of the list showed more:
  - A new shard's oplog can begin after the block, which passed for a wrapped one. An oplog that has its set's first entry is now whole.
  - A new shard lacks the agents' login until `cutline roles` has run. It is passed over while it holds no database and no range.
  - The leader waited for the agents of a removed shard, and failed after 2 minutes, dirty in a rewind. It now waits only for present shards, and a rewind loads what a shard left unsurveyed.
  - A rewind proves itself from every shard's log, and a new shard has none until the restore ends. The rewind now looks at the shards that it began with, and loads what lies elsewhere.
- **Not covered.** A `movePrimary` to the new shard, of a database with unsharded collections that are being restored. That was [mended later](database-moves-to-a-new-shard.md).
- **Kept.** An undo lists the shards once on purpose, as it seals each. It now has its own list.
- **Rejected.** Refusing before the first live change if the list has changed. That throws staging away, and a shard can still join a moment later.
- **Test.** `ShardsComeAndGoIT`.
