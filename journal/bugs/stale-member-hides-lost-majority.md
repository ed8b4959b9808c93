# A stale member hid a lost majority

Found by a model that wrote none of the code.

- **How it showed.** One member of three had fallen off the oplog and a second died. Nothing could commit, and the backup held the lock without end.
- **Cause.** Every member that answered heartbeats counted towards the majority. So the log's holder stayed, its empty links moved the chain, and the watcher never probed.
- **Fix.** Only primaries, secondaries and recovering members that keep up are counted. The holder then stands back, as it does beside an arbiter, and the watcher fails the backup.
- **Test.** `MemberStatusTest`.

Going by the log's time in place of its links was the other idea. A watcher that is cut off would then fail a backup whose shard only lags.

On a config shard, the command then [missed that failure](wait-misses-lost-config-majority.md).
