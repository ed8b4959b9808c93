# What follows a restore by files

## The times that wait for a base

**Problem.** After `--from`, no later time is restorable until each group has written a base from the other store. At 236 MB/s that was a computed 53 minutes for 750 GB.
I first took it for the cause that slowed [full backups](commit-behind.md). It is other code: compaction, on at most six threads, where each piece of 256 MB opens all 68 layers anew.

| Option | Outcome |
|---|---|
| Offer the times at once, and read through the other store | No. That store cannot be pinned, so a time on offer could be lost |
| Upload during the build | No. It takes the restore's processors and link |
| Copy the source's objects as they are | Not built. It would be bound by the link alone, but needs a second history inside a group, which retention, erasure and earlier releases do not know |
| More threads, with the same pieces | Not built. At a million reads a shard, 48 shards are bound by the store's 5,500 a second |
| **All processors, behind one [moving front](moving-front.md)** | Chosen, and only for this base. Others can wait, and stay gentle |

`scripts/bench-image FOLDER import:10000000-68`, 20 ms away, with files in memory. One run each, not alternated. These bases were not compared with the cluster; one of 0.1 GB was, as are those of the tests.

| Data, and the agent's cores | First run to last, s | Until restorable, s | Requests, with polling | 750 GB, minutes (computed) |
|---|---|---|---|---|
| 10.5 GB, 16, before | 38.7 | 42.7 | 17,213 | 46 |
| 10.5 GB, 32 | 11.5 | 18.1 | 4,358 | 14 |
| 10.5 GB, 16, while the machine's host was overloaded | 22.1 | 28.8 | 4,876 | 26 |
| 8.4 GB, 16, files on a disk | 23.2 | 29.1 | 4,858 | 35 |
| 1.05 GB, 16 | 1.6 | 6.2 | 1,191 | |

It costs 14 to 23 core-s/GB, against 12. The agent's serial collector is the lead: it paused for 11 s in all during the 32-core import and three backups.
A later profile gave half of its processor time to zstd, a sixth to the fold and 8% to the check of names, so copying less would gain little.
A thread also waited while its run was uploaded, so there are now two for each processor, as far as memory allows. That adds none on 32 cores.
The price is the member's processors, beside its clients. Their latency was not measured.

## A second restore

A filled collection is its source's runs under another UUID, with the group's own log on top. The front knew one set of runs, so each piece of 32 MB read its sources for itself.
The front now has a track for each source, and cuts all tracks at the same ids. I rejected following the source's cuts with a second reader: an hour's inserts would all land in the last piece.

`scripts/bench-read FOLDER 3000000-68-copied pieces filled`, 8 threads of a busy machine, in a new JVM:

| 3.2 GB | Requests | core-s/GB |
|---|---|---|
| The first restore | 291 | 6.8, and 5.2 when repeated |
| The second, before | 8,261 | 12.4 |
| The second, now | 396 | 7.3, and 6.1 when repeated |

The extra requests are the source's manifests and 30 new slices. Each document is still folded twice, but no longer gets an array of its own in between.
On 0.3 GB in memory, as the mean of seven warm runs in turn, a first and a second read took 4.16 and 5.06 core-s/GB before that change, and 4.29 and 4.68 after. What is left is 4% of a build.
A base for which no time waits now also rests while a restore runs, as it took up to three of a member's cores. That was not timed by itself.

## A hang that was none

`scripts/bench-image FOLDER import:10000000-68 verify full:100 verify files files` twice met its time limit on an overloaded host. Run again at a load average of 50 to 125, with thread dumps every 45 s, it ended by itself.
Its timed steps took 29, 50, 108, 64, 140, 40 and 54 s. The two longest are `verify`, which printed nothing and so looked stuck. It is now timed like the others.

## Warming the caches: not built

`scripts/bench-image FOLDER import:8000000-68 cold warmed`: 8.4 GB, 2 GB of cache, and the files dropped from the kernel's cache. 2,000 times a second, a client finds a document by `_id` and then by another index.
Half go to recent documents, and all follow Zipf's law. Warming made 2,000 evenly spread lookups in each index and read the newest 200,000 documents, which took 1.0 s. p50 and p99 in ms, one run:

| Seconds since the clients began | 0 to 1 | 1 to 2 | 2 to 4 | 4 to 8 | 16 to 24 |
|---|---|---|---|---|---|
| Cold | 1.57, 16.2 | 0.97, 2.5 | 0.90, 2.4 | 0.84, 2.6 | 0.70, 2.0 |
| Warmed | 1.07, 4.5 | 0.99, 2.6 | 0.80, 2.1 | 0.75, 2.0 | 0.70, 2.0 |

It spends a second to improve a second. Every query passes the upper pages, so the clients warm them as fast as we could, and only they know which leaves are hot.
The disk was a fast virtual one, whose host may cache it. A slow disk stretches both rows, and was not tried.
