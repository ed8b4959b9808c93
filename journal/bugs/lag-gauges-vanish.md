# The lag gauges vanished in a store outage

Found by a model that wrote none of the code.

- **How it showed.** With the store down, `restorable_lag_seconds` and `oplog_headroom_seconds` were absent, so their critical alerts could not fire.
- **Cause.** Both came from a fresh read of the store. That read also had no deadline, so a frozen store held up the whole scrape.
- **Fix.** `MetricSources` gives the store, the member and the config group 6 s, and the gauges go on from the last reading. `CutlineStoreDown` covers agents that started in the outage.
- **Test.** `MetricsIT.theLagGoesOnRisingWhileTheStoreIsFrozen`, and `alerts-test.yml` under promtool.
