# Routing caches of staging collections piled up

Found by a model that wrote none of the code, by listing a shard's `config` database after `uninstall`.

**How it shows.** On 8.0.23, three loads of one sharded collection left three `config.cache.chunks.*.cutline.staging.*` on each of its two shards, and as many entries in `config.cache.collections`. No data is wrong.

**Cause.** A staging name holds a hash of the restore's id. MongoDB drops a name's cache when it next refreshes that name, which after the rename it has no reason to do.

**Fix.** Once writes are let in, and again in the sweep, each shard is sent a read of each staging name in its cache, with the version that a stale router would send. It looks the name up, finds it gone, and drops the cache. That also clears what earlier restores left.

**Rejected.** `_flushRoutingTableCacheUpdates` removed them in a trial without logins. It is an internal command, and the restore's role has no such privilege.

**Cost.** One read for each shard, and one for each sharded collection that was loaded on it.

**Test.** `PlanAndUndoIT.aLoadLeavesNoRoutingCacheBehind`.
