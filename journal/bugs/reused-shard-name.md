# A backup was done without a collection that MongoDB wrote to a removed shard

Found by a model that wrote none of the code. It removed a shard, left it running, added a new replica set of the same name, and moved a database there.
The router showed both orders. The backup was done and had neither, and `status` was green.

**Cause.** MongoDB finds a replica set by its name. A router or shard that does not read `config.shards` between the removal and the addition keeps the old hosts for good.
That is so on 7.0.34, 8.0.23 and 8.3.7, where only the config primary had the new ones. The agents follow `config.shards`, and nothing held their cut against what clients see.

**Fix.** `backup/CutProof` stands between a cut and "done". The leader asks a router which hosts it uses for each shard, and for a snapshot of every shard's collections at the cut.
It then reads each group's catalog back from the store. Other hosts fail the backup, and withdraw the times since the shard joined. A collection that two cuts lack is withdrawn and its group copied again, and the backup fails if the new image lacks it too.

| Option | Why not, or why |
|---|---|
| Compare only collection UUIDs | A sharded collection has one UUID on the old set and the new, so its documents could still go astray |
| List the collections at the present | Concurrent DDL would differ from the cut. A snapshot at the cut's time cannot |
| Require a router | A backup would fail for a node that it does not need. The shards' primaries stand in |
| Ask every router each time | One that has just died costs 2 s. All are asked before the first backup, and once the store knows two replica sets of one name. Otherwise the first to answer is |
| Fail whenever a router's hosts differ | One that slept through the replacement of every member reaches nothing, and loses nothing. So another set of that name must answer there, or be known to the store |

**Tests.** `ChangedTopologyIT.noBackupIsDoneWhileMongoDbTakesARemovedShardForItsNamesake`, and `BackupJobTest` from `aCollectionThatClientsSeeAndNoCopyHasFailsTheBackupAndIsWithdrawn` on.
