# One shard of the target got most of the data

Found by a model that wrote none of the code.

- **How it showed.** Two large shards shared a target beside a nearly empty one. After clients had created empty collections, all unsharded data went to one shard, and the plan did not say so.
- **Cause.** Targets were chosen by the number of shards that they had taken, and an existing database always kept its primary shard.
- **Fix.** [Placing data by its bytes](../placement-by-bytes.md).
- **Test.** `PlacerTest`, `PlacementIT`.
