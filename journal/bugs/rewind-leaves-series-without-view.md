# A rewind left a time series without its view

Found by a model that wrote none of the code. A restore that failed had removed a time series' view and not yet its buckets. After
`accept-dirty`, a partial rewind to before that reported success, and the series was not listed. A whole one ended dirty.

**Cause.** A restore takes such a view from the staging copy, so buckets that are kept never get one.

**Fix.** A time series that must have a view and has none at the horizon is loaded (`RewindPlanner`).

The reverse is [another bug](buckets-get-a-view.md).

**Test.** `RewindCatalogIT.sortsOutBucketsAndTheirNames`.
