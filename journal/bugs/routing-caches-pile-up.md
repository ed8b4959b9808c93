# Routing caches of staging collections pile up (open)

Found by a model that wrote none of the code, by listing a shard's `config` database after `uninstall`.

**How it shows.** On 8.0.23, three loads of one sharded collection left three `config.cache.chunks.*.cutline.staging.*` on each of its two shards, and as many entries in `config.cache.collections`. No data is wrong.

**Cause.** A staging name holds a hash of the restore's id. MongoDB drops a name's cache when it next refreshes that name, which after the rename it has no reason to do.

**Not fixed.** `_flushRoutingTableCacheUpdates` for each name, on each shard, removed them all in a trial without logins. It is an internal command that changes the shard's `config` database, and Cutline does not send it.

**Test.** `PlanAndUndoIT.aLoadLeavesNoRoutingCacheBehind`, expected to fail.
