# After a rebuild, a retry of a write that had migrated could apply twice

- **How it showed.** A model that wrote none of the code found it by reading. It was never released, and has not been shown on a cluster.
  A retryable write landed on a donor, and its range moved to the lost shard in the lost seconds. The write came back without its session's row.
- **Cause.** The donor's session notes counted only if their slice ended within about 3 s of the migration. A slice that is cut in a backlog or after a failover spans longer.
- **Fix.** `MigratedSessions` takes every note through the first that ends at or after the migration. That may include a write from after the migration,
  whose retry then fails on the rebuilt shard, which is the safe side.
- **Test.** `MigratedSessionsTest.theSliceThatHoldsTheMigrationCountsHoweverLateItEnds`.
