# What bounds a standby

[The standby](standby.md) had been timed on one shard, and missed two goals with data ten times its cache. Figures are single runs of `scripts/bench-standby`,
on one machine of 32 cores and one disk that held both clusters and the store. Two or three benchmarks often shared it, so trust counts more than seconds.

## Two blocks for each write

A page of 25 KB on disk takes about four times that in the cache. With 32 batches of 250 documents read at once, and 8 lanes to write them, a cache of 256 MB
cannot keep a page from its read to its write. One standby of 2.6 million documents, with direct I/O, caught up on 30,000 writes with each setting in turn:

| Documents × batches | Writes/s | For 100,000 writes: core-s | Blocks read | GB written |
|---|---|---|---|---|
| 250 × 32, as it was, twice | 3,580, 4,350 | 86, 88 | 176,000, 209,000 | 2.8, 3.1 |
| **64 × 8** | 6,150 | 65 | 91,000 | 2.4 |
| 16 × 16 | 6,740 | 75 | 106,000 | 2.4 |
| 8 × 32 | 4,450 | 123 | 279,000 | 3.1 |
| 32 × 32 | 5,500 | 106 | 323,000 | 3.2 |
| The source, with the same cache, taking those writes | | 97 to 131 | 177,000 to 255,000 | 4.2 to 4.6 |

`BatchLimits` now allows one document for each 512 KB of cache: 64 × 8 here, and as before from 4 GB. The guess that only the number in flight counts was wrong,
as 8 × 32 shows. Batches that wait for a lane seem to lose their pages, so the batches grow before their number does.

**The rest is the server's own cost.** The source pays half as much again for the same writes. Each one reads a page, and later compresses and writes it: 23 KB in and 24 KB out.
Not reading first would save no block, as the write needs that page too, so it was not built. One core at 3,750 writes a second is 27 core-s, and five times that rate
would move 0.9 GB a second. Both goals are missed there, by 2.4 and 3 times.

## A promotion

Seconds, with 300 collections that are each sharded over every shard. The source was destroyed first, and every result was equal to it.

| | Command | Plan | Move | Name | Route | Prove | Whole | Then reading each collection on each shard |
|---|---|---|---|---|---|---|---|---|
| 1 shard of three members, 100 MB | 1.7 | 0.7 | 0.5 | 0.7 | 0.7 | 4.6 | 9.1 | 0.2 |
| The same, 1 GB | 1.9 | 0.5 | 0.5 | 0.5 | 0.7 | 4.2 | 8.5 | 0.2 |
| 12 shards, each taking up every collection's ranges | 3.0 | 1.0 | 0.6 | 0.6 | 0.8 | 7.1 | 13.3 | |
| 32 shards, and 200,000 ranges in one more collection | 4.4 | 2.9 | 3.8 | 0.9 | 13.6 | 18.4 | 44.3 | 13.8 |

- **Taking up ranges** is part of proving. A shard now does it only as a database's primary, with orphans or expiry, or if it holds a version of that name.
  Otherwise a router's first request brings it about, as after a restart. That moves work behind the opening and saves none, hence the last column. Its gain by itself is not measured.
- **Many ranges miss the goal.** Each is an `applyOps` entry, which cost the config primary 170 µs. Eight commands at once wrote 15,000 a second; one at a time wrote 5,000, on a busier machine.
  Plain inserts should be cheaper, but no fence stops a late one. Each shard also probes its index once between two of its own ranges, 6,250 times here, and the database's primary reads the whole table.
  Which of those two takes the 18 s is not measured. Neighbours on one shard are joined, and this layout has none.

## The leader's requests

It listed two chains of each of 49 groups twice a second: 196 listings, and 25 new links. But all groups store a slice at the same moment, every two seconds, and the
window cannot grow before the slowest log does. `SlowestLog` asks only that one, with one request, until it moves. By count that leaves about 75 requests a second, and up to twice that if a look falls among the slices.

## Loads

A seed of 2.6 GB ran at 49,000 documents a second, with 2.6 cores in the server and 0.74 in all agents. So the fold's one thread is not the bound, and it stays.

A load still holds up its shard's following. Letting the other collections go on would shorten no promotion to a later time, which must wait for the load anyway, and would need a second invariant
for a copy that is partly there. Instead `status` gives the load's progress, and a shard is not ready until it has caught up. Only seeding by files would remove the hours.

Capped collections are loaded by the promotion. One of 90,000 documents took 17 s at a load average of 190, and 52 µs of the server's time for each. `CappedLoads` calls a shard not ready from about 100,000.

## What a real cluster showed of status

With a member locked, an agent killed, the store stopped and the source destroyed in turn, `status` named each cause, and Prometheus had both alerts pending.
A locked member shows only as the step that does not end. One store outage was told eight times, and the page, which has no login, would have quoted the server's errors.
Shards now share a line for each cause, and the page leaves causes out. A failover and a failback by the manual's steps, without logins, ended equal.
