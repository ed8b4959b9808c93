# A shard without agents left every gauge green

Found by a model that wrote none of the code.

- **How it showed.** After `addShard` with no new agents nothing was restorable, and no alert fired.
- **Cause.** Each agent reported on its own group only.
- **Fix.** The config group's agents count the groups whose log nobody holds. That comes from the control tables, as reading every group's log would cost four store requests a group for each scrape. Another alert fires when those agents are silent themselves.
- **Test.** `MetricsIT.theConfigGroupCountsAShardThatHasNoAgent`, and `alerts-test.yml` under promtool.
