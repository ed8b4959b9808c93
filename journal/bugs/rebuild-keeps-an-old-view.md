# A rebuilt primary shard kept a time series' old view

- **How it showed.** A model that wrote none of the code found it on a running cluster. It was never released. After a coarser granularity in the lost seconds, a `$unionWith` found 0 of 360 measurements.
  A time series that was dropped then was still listed, and its name could not be used.
- **Cause.** The buckets followed the other shards. The view is a document on the primary shard alone, and it holds the buckets' span.
- **Fix.** `MissedViews` changes or deletes the view with its buckets. The rebuild is refused if a collection has taken another view's name, or if only the routing knows of the new granularity.
- **Test.** `depot.coarser` and `depot.ended` in `RebuildIT`, and `MissedDefinitionsTest` for the refusals.
