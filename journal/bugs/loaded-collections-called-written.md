# A restore by files called loaded collections written

Found by a model that wrote none of the code.

- **How it showed.** Of 3,000 collections, the shard said that it would load 2,842 tiny ones. The result had `"verified": "written"` for all.
- **Cause.** The result knew only of the leader's choice and of the review's refusals. Three more places decided to load, and recorded nothing. Nor did it allow for a collection that only some shards hold.
- **Fix.** A collection counts as written on a shard only if that shard was armed and its swap took files into it. The reason comes from the shard's [plan of routes](../cost-of-a-collection.md#one-plan-of-routes).
- **Test.** `FilesSparedIT.mostOfACrowdOfTinyCollectionsIsLoadedAndTheRestWritten`.
