# A rebuilt shard lacked a unique index

- **How it showed.** A model that wrote none of the code found it on a running cluster. It was never released. A collection that was sharded with `unique: true` in the lost seconds came back with no index on its key.
  A shard that got its first range of a collection then came back without the indexes that were built while it had none. Both took duplicates.
- **Cause.** The rebuild took over only what had changed on the first other owner. There may be no other owner, or one that had no copy before, and a migration changes the recipient's indexes alone.
- **Fix.** `MissedDefinitions` prefers a peer that has owned a range throughout, also asks the donors, and takes all of a peer's indexes where a first range must have made them alike.
  `KeyIndexes` adds the index that a new shard key proves, and removes the unique ones that it forbids. With a collation or a time series that index is not known, so the rebuild is refused.
- **Test.** `MissedDefinitionsTest`, and `depot.keyed` and `depot.away` in `RebuildIT`.
