# A doorbell, and one table of versioned rows

## Problem

147 agents must notice a command within a second or two, and idle agents must cost the config primary almost nothing.

## Options for waiting

Measured before the product was written: MongoDB 8.0.23, 200 majority heartbeats a second throughout, which alone cost
0.8-0.9 cores. All waiters shared one client process, which inflates the latencies at 1,000.

| Method | Primary cores, 150 waiters | Latency p50/p99 ms | Cores, 1,000 waiters | Latency p50/p99 ms |
|---|---|---|---|---|
| Poll at majority each second | 0.9-1.0 | 530/1000 | 1.3 | 520/990 |
| Tail a capped collection at majority | 3.4 | 26/48 | | |
| Tail the oplog at majority, filtered | 3.1-3.2 | 35/60 | 3.9 | 183/330 |
| Change stream | 4.2 | 36/74 | 5.5 | 200/409 |
| Tail at `local`, then read at majority | 0.7-0.9 | 63/89 | 1.2 | 380/683 |

The doorbell won. Every commit wakes every majority waiter, whether or not it matches. Change streams are also refused
on `admin`, and a database of any other name would land on a shard.

The same finding shaped the log holder. It polls its majority cursor every 100 ms instead of waiting on it, and every 10 ms
for the second after a cut is published.

## The table

A lease can be one update with `$expr` on `$$NOW`. We chose a plain compare-and-set on a random version instead, with the
row's age worked out from the server's clock when it is read. That costs a claim one more read. In return the lock and the
leases are ordinary Java over five table calls, the fake table is 60 lines, and the simulation runs the real logic. A
version is never reused, so deleting and inserting a row cannot revive an old write.

All rows share one collection, so that an agent learns the settings, the lock and its group's leases in one query. It reads
again when the oldest lease could expire, or after 5 s. A healthy holder renews sooner than that, so watching for expiry
adds no reads.

## Deciding that a majority is lost

The first draft probed every shard's primary from each config agent during a backup, which is 48 more connection pools each.
Reading the log chain first is cheaper and safer: a healthy chain moves every 2 s, so a group is probed only while its
chain stands still. A shard whose majority lags has a still log too, and one cut-off watcher could then have failed the
backup. So a log holder appends an empty link every 10 s for as long as its primary answers.
