# `$out` and a reshard stored the documents of an excluded collection

Found by a model that wrote none of the code.

- **How it showed.** After `$out`, `moveCollection` or `reshardCollection` to an excluded name, the store's objects held that collection's documents.
- **Cause.** The log and the image went by the name, and these commands fill a working collection of another name. No entry of it names the target before the rename.
- **Fix.** `ExcludedCollections` asks `ServerDestinations` once for each working collection in a database with an exclusion. Finished work is in the primary's oplog, and a reshard has a record.
  A running `$out` is found in `$currentOp`. Whoever leaves something out still marks the entry, so a wrong answer would make a collection missing until the next backup, and never wrong.
- **Tests.** `KeptOutIT.whatAnAggregationWritesToAnExcludedCollectionIsNotStored` and `norIsItStoredByALogOrACopyThatMeetsTheAggregationAtWork`; `ExclusionIT` for a reshard.
- **Cost.** The log waits about 0.2 s at the start of a running `$out` in such a database, and at most 3 s. The `backup` role needs `inprog`.

| Not chosen | Why |
|---|---|
| Leave out every working collection in such a database | Each `$out` to a kept collection would make it missing, and cause a copy |
| Hold the writes back like a transaction's, until the rename | A reshard of a kept collection would be held for hours, on the agent's disk and in the oplog, and then stop the log |

A `$out` on a secondary, or beside one to a kept collection, has [its own entry](out-beside-another-is-stored.md).
