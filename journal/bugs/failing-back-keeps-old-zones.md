# Failing back kept the old cluster's zones

Found by a model that wrote none of the code, by reading.

- **How it showed.** A promoted shard was in its source's zones, and also in every zone that it had before. The balancer could then move a zone's ranges to a shard that the source had taken out of it.
- **Cause.** Dropping a cluster's databases leaves its shards in their zones. The promotion only added to them, as a restore does, which must spare the data that it does not replace.
- **Fix.** Each shard gets exactly its source's zones, and a spare one none. A shard stays in a zone that the source lacks only if ranges still name it, as those would otherwise have no shard.
- **Test.** `StandbyIT.itFollowsItsSourceThroughRestores`.
