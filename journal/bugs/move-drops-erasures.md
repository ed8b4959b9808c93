# A move dropped later erasures and withdrawals

Found by a model that wrote none of the code.

- **How it showed.** After `init --store` to a copy, or with a bucket put back, `get` gave an erased document and withdrawn times were offered.
- **Cause.** Both were in one store only, and no oplog repeats them.
- **Fix.** The control tables [have them too](../records-in-the-cluster.md).
- **Test.** `StoreRecordsTest`, and `MoveIT.anOlderCopyGetsWhatWasDecidedSince`.
