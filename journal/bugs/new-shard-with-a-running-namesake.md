# A new shard had the name of a removed one that still ran

Found by a model that wrote none of the code, in a soak test. It is open.

- **How it showed.** After `removeShard`, another replica set was added under the same name. `movePrimary` then created the collection on the removed member, in both of two runs. The restore of the next backup failed as dirty.
- **Cause, inferred.** The servers still route that name to the old set, while Cutline follows `config.shards` to the new one. The backup would then lack what clients see.
- **Test.** `ChangedTopologyIT.aNewShardWithARemovedShardsNameIsTheOneThatIsBackedUp`, an expected failure.
