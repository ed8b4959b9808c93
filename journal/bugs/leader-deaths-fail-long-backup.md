# Single faults added up to fail a long backup

Found by a model that wrote none of the code.

- **How it showed.** The leading agent died six times during one copy, far apart, and the backup failed for lack of progress while a shard copied throughout.
- **Cause.** A backup's leader never counted the shards' progress as its own, so its failed attempts were never forgotten.
- **Fix.** `SharedProgress` does that for backups and restores. A restore's worker that has nothing to do forgets its failed attempts too.
- **Test.** `BackupEndingTest.leadersThatDieWhileAShardCopiesAreNeverTooMany`.

The wait for the logs does not count as progress. Each attempt picks a new cut, so an error that follows it would be tried for ever.
