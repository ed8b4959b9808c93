# Another collection's migration failed the load of a time series

Found by a model that wrote none of the code.

**How it showed.** The series was sharded by time, and a long migration was running.

**Cause.** Such a key cannot be laid out by zones, so its empty ranges are moved. A shard takes part in one migration at a time, and each conflict cost the leader an attempt.

**Fix.** The move waits, for up to 30 minutes.

**Test.** `PartialRestoreIT.aTimeSeriesThatIsShardedByTimeWaitsOutOtherMigrations`.
