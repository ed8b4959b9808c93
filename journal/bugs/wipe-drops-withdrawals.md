# After a wipe of the store, its copy offered withdrawn times again

Found by a model that wrote none of the code.

**How it showed.** `copy`, `withdraw`, the store's objects deleted, and some time later `init --store` the copy. The withdrawn time restored. An `init` to an empty prefix in between did the same.

**Cause.** `StoreRecords` gives no withdrawals to a store without backups, and then replaced the cluster's record with what that store had: none.

**Fix.** The record sets such withdrawals aside, and gives them to any later store that has a backup from before they were made.

**Test.** `StoreRecordsTest.aStoreThatStartsAfreshIsNotGivenTheWithdrawalsButALaterFallBackOnACopyIs`.
