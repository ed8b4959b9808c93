# A rewind crawled on a hard-throttled store

Open.

**How it showed.** The checker on MongoDB 7.0.34, seed 902, was to take every step in reverse order. In its thirteenth, `throttled_restore`, the store allowed under 60 requests a second to nine agents and the checker's own readers, on a machine with four times more runnable threads than cores.
A rewind and a `verify` both passed the checker's limit of six minutes. No answer was wrong.

| After | The rewind |
|---|---|
| 0:44 and 2:02 | Had each shard's earlier documents |
| 4:14 | Blocked writes |
| 6:00 | Was still short of its first change. The throttle ended |
| 6:24 | Began to change live data, after two takeovers |

The same step ended a run on 8.3.7 (seed 901) at its 34th step. That rewind blocked writes for 3 minutes 42 s, and was done 19 s past the limit. So both runs that reached the step failed it. The store refused about two thirds of the log's uploads in each.

**Cause, as far as it is known.** It kept advancing, so this is no deadlock. Each process paces itself, and nothing puts a restore's requests, or those of the log that it waits for, before compaction's or another command's. The requests were not counted by caller.

**Not tried.** Pausing compaction and the self-check while a restore blocks writes. The checker's limits are unchanged.

Those were the only violations of either run, in 745 faults and 405,000 operations. Judging the longer one took over 17 minutes, as `RetentionRules` scans the whole history for each time that it asks about.
