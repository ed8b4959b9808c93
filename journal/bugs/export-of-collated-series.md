# The export of a time series with a collation and a partial index did not load

Found by a model that wrote none of the code.

- **How it showed.** `mongorestore` exited with 1, and could leave other indexes unbuilt. The export also said, falsely, that the series had dropped its default index.
- **Cause.** On a time series the server takes no collation beside a partial filter. And on 7.0 and 8.0 its default index has none, whatever the series has.
- **Tried.** Leaving the collation out of the dump. `mongorestore` then adds `simple`, which is refused too. It fails on `mongodump`'s own output as well.
- **Fix.** The export leaves that index out and prints its definition, and knows the default index in both forms.
- **Test.** `ExportIT.aTimeSeriesWithACollationLoadsWithoutItsPartialIndex`.
