# A restore lost an index that only some shards had

Found by a model that wrote none of the code.

- **How it showed.** A unique index failed on the shard with duplicates and stayed on the other. After a load no shard had it, and duplicates were accepted.
- **Cause.** A collection at T had one list of indexes: those that held on every owning shard.
- **Fix.** It also keeps each shard's copy of the others (`UnevenIndex`). A staging copy gets the indexes that its own parts had in common, by a load and by files.
  Staging is never sharded on such an index, as every shard starts with that one. A rewind loads the collection.
- **Test.** `PartialRestoreIT.restoresAUniqueIndexThatOnlyOneShardHad`, `ShardedCatalogIT.eachShardGetsBackTheIndexesThatItHad`, `SharedIndexesTest`.
- **Cost.** A time inside `createIndexes` or `dropIndexes` now comes back as the shards had it, and no longer as if the command had not begun or had ended.
  The store has no record of builds in progress. Looking at later times cannot tell a slow build from an operator's second try, and guessing wrong loses a constraint.
- **Left.** A pause of expiry names an index and not a shard, so one name has one time: the longest.
