# Buckets that had no view came back with one

Found by a model that wrote none of the code.

- **How it showed.** A time series' view had been removed and its buckets had not. A restore to that time made the view.
- **Cause.** Every time series got the view of its staging copy.
- **Fix.** Buckets without a view at T get none. But the server makes and drops the two in separate oplog entries, and the time just before a drop is one that
  operators ask for. So `MissingViews` looks a second further in the log: if the view has come or the buckets have gone by then, or a DDL coordinator held the name, the series is shown whole.
- **Rejected.** Going by whether the buckets are empty, since in mid-drop they are not. Looking back, since a drop may wait long for its lock after the view has gone.
- **Test.** `PartialRestoreIT.bucketsThatHadNoViewGetNone` and `aTimeBetweenASeriesBucketsAndItsViewShowsItWhole`.
