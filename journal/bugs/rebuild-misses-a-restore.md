# A rebuild brought back part of a restore

- **How it showed.** A model that wrote none of the code found it by reading. It was never released, and has not been shown with a real restore.
  If a restore reported that it was done, and a shard died before it had logged the switch, the rebuild succeeded. The sharded collections followed the other shards,
  the unsharded ones kept their data from before the restore, and a rewind was half lost.
- **Cause.** A restore waits for the log before its switch, and not after. The rebuild looked only at the dirty mark, which a finished restore has removed.
- **Fix.** `MissedOperations` refuses, in the plan and again under the lock, if a dirty span ends after the lost log does, or a promotion did. It does not ask which shards the restore wrote to.
  `--free-only` is still allowed, as it is the first step towards restoring the whole cluster.
  An undo, a copy and a restore of single documents have no span. Their writes are lost like a client's, and they can be run again, so the result names them.
  `forget` needs nothing, as the mend deletes what has been erased.
- **Test.** `MissedOperationsTest`, and `RebuildIT.aRestoreInItsLostSecondsIsRefused` with a span that the test records.
