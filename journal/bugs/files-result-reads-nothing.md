# A restore by files reported that it had read nothing

- **How it showed.** Its result had `bytesRead` 0, where a load's has the documents' size.
- **Cause.** The result sums the holders' leases, and the members' builds hold none.
- **Fix.** The holder adds the documents of its group's first finished build.
- **Test.** `FilesInPlaceIT.aCopyOfOneCollectionRestartsOnlyItsShard`.
- **A wrong guess** was that the null `forecastSeconds` beside it had the same cause. With `--method` and `--yes` no plan is made, and the leader forecasts only a restore that lasts 8 s.
