# A changed shard-key index stopped the load

Found by a model that wrote none of the code.

**How it showed.** The index was being made unique and held a duplicate. Or the collection had been sharded as unique, and that index was later hidden or made plain.

**Cause.** Staging was sharded on the real index, which then refused the duplicate. And `shardCollection` was told `unique` whatever indexes there were.

**Fix.** A stand-in with one more field serves during the fill. The flag is written to `config.collections` where the command would not take it.

**Test.** `PartialRestoreIT.restoresAShardKeyWhoseIndexHasChanged`.
