# A rebuilt config group called a sharded collection unsharded

Found by a model that wrote none of the code, on a cluster. A collection had once been moved with `moveCollection`, and was sharded on `_id` in the config group's lost seconds.
After `rebuild --config` and one migration, a new router returned 502 documents of 302.

**Cause.** The rebuild took the collection's entry from the store, and only its ranges from the shards' caches. It noticed a changed definition by the shard key alone, and a moved collection already has the key `_id`.
So the entry stayed `unsplittable`, and the servers did not filter orphans.

**Fix.** When a cache has a later generation than the store, every field that caches hold comes from it. An unsharded collection with several ranges is refused.
If no cache shows the sharding, the plan says to run it again, as it does for other collections.

**Test.** `RoutingMendTest.aMovedCollectionThatWasShardedTakesItsDefinitionFromTheCache`.
