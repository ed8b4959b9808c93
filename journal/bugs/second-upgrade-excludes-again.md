# A second upgrade excluded an included collection again

Found by a model that wrote none of the code.

- **How it showed.** After going back to 0.2.0, `--include`, a move of the store and another upgrade, no backup had the collection, and `status` named no exclusion.
- **Cause.** `StoreRecords` gave the new store the list that it had seen before going back.
- **Fix.** It gives the list in the cluster's rules, which every release's `init` keeps.
- **Test.** `StoreRecordsTest.whatAnEarlierReleaseIncludedBeforeAMoveIsNotExcludedAgain`.
