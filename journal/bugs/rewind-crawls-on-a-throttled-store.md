# A rewind crawled on a hard-throttled store

Found by the checker, and again by a model that wrote none of the code.

**How it showed.** The checker on MongoDB 7.0.34, seed 902, was to take every step in reverse order. In its thirteenth, `throttled_restore`, the store allowed under 60 requests a second to nine agents and the checker's own readers, on a machine with four times more runnable threads than cores.
A rewind and a `verify` both passed the checker's limit of six minutes. No answer was wrong.

| After | The rewind |
|---|---|
| 0:44 and 2:02 | Had each shard's earlier documents |
| 4:14 | Blocked writes |
| 6:00 | Was still short of its first change. The throttle ended |
| 6:24 | Began to change live data, after two takeovers |

The same step ended a run on 8.3.7 (seed 901) at its 34th step. That rewind blocked writes for 3 minutes 42 s, and was done 19 s past the limit. So both runs that reached the step failed it. The store refused about two thirds of the log's uploads in each.

Those were the only violations of either run, in 745 faults and 405,000 operations. Judging the longer one took over 17 minutes, as `RetentionRules` scans the whole history for each time that it asks about.

**Cause.** We logged each request with its callers, on four shards and a store that served 20 a second. With no operation the agents asked for 42 a second. Compaction and the periodic checks kept their share under the block.
A slice every 2 s cost each log two requests a second, and the rewind as many again to read it. After 2 s without receipts the leader polled the store, which slowed the logs that it waited for.

**Fix.** A store says whether it has lately throttled a tenth of the process's tries. While it has, and a restore runs:

- Compaction, retention and the self-check wait before each request, also in the middle of a step. Two periodic comparisons are left out.
- A log that is itself throttled stores a slice every 10 s, and at once when the restore asks for one.
- The leader waits 30 s for receipts. Each holder reads the logs' links before the block, and a large rewind puts no lookups off until then.
- A call that queues behind a throttled one counts as throttled. Holders had been stopped for "no progress".
- The block's budget stops at 22 s. After six tries the rewind fails with nothing changed, and names `--method load`.

| At 20 requests a second, one run each | Longest block | The rewind |
|---|---|---|
| Before | 46 s, its third | Not done after 300 s |
| With compaction at rest, and patience for receipts | 66 s | 142 s |
| With fewer slices and the links read ahead too | 16 s | 73 s |

**Wrong guess.** That resting compaction would be enough. Links that nobody merges pile up, and every shard read the config group's under the block.

**Cost.** The newest restorable time can be 10 s older during such a restore. The proof still reads the rewind's own writes from the store, under a block that cannot be lifted.

**Commands took their share too.** Seed 901 still failed after that, with the checker's `list`, `get` and `export` beside the rewind. A command that is throttled now rests as compaction does, while its cluster says that a rewind runs.
It does not for a load, which can take hours and reads nothing under its block. With those three commands in a loop, at 20 requests a second and one run each, the rewind had not ended after 360 s before, and took 99 s after. Seed 901 passes.
The `get` and the `export` had taken about a minute each, and now outlasted the rewind. A reader that knows of no cluster cannot give way, and only lowers what the store has left.

**Tests.** `BlockedWritesTest`, `YieldingStoreTest`, `RewindFirstTest`, `SliceRationTest`, `RequestPaceTest`.
