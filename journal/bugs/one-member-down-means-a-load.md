# With one member of the cluster down, `auto` loaded every shard

Found by a model that wrote none of the code.

- **How it showed.** On 48 shards, one secondary that was down turned a restore of 6.5 minutes into one of 27. With `--method files` the same cluster coped.
- **Cause.** The default asked every member of the cluster to be healthy, and had only one route for all shards.
- **Fix.** `ShardRoutes` judges each shard alone. A majority is enough. A shard is loaded if it has none, or has a member that is delayed, builds no indexes, or was never allowed to be stopped.
  The request carries the loaded shards, so the restore restarts nobody whom the plan has spared. Each holder judges again by the real configuration.
- **Options.** The command could ask each shard for its configuration, but an operator's login may have no rights there. So heartbeats carry it, and a delayed member is known by its peers while it is down.
  Agents of the last release would ignore the list of shards, so beside them the old rule holds.
- **What it leaves.** The switch waits for the slowest shard, so one loaded shard still sets the time of the restore.
- **Test.** `ShardRoutesTest`.
