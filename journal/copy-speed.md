# Where a full backup's time went

The reference backup took 6.5 s and cost 21 core-seconds a GB, against mongodump's 3. Profiles are from async-profiler on a shared
32-core machine at loads of 20 to 100, so only their processor seconds count. Wall times are from virtual machines, as each section says.
Each backup timed there at rest was compared with the cluster by `verify`, and so was the last of each latency run. "Before" is commit `e928e7b`.

## The profile

One agent copying 1 GB of 1 KB documents, in core-seconds:

| | First backup | Fourth | Third, after the changes |
|---|---|---|---|
| zstd | 3.5 | 3.4 | 3.5 |
| Compiling | 2.6 | 0.3 | 1.3 |
| Receiving replies | 1.2 | 1.0 | 1.0 |
| Collecting garbage, with every worker stopped | 1.1 | 0.8 | 0.25 |
| Uploading | 1.0 | 0.6 | 0.7 |
| Copies, keys, sorting and the key filter | 1.4 | 0.9 | 0.7 |
| The store, beside that | 3.3 | 1.1 | 1.4 |

Checksums and signing, which I suspected, are under 1% each. Most of the store's time is the kernel's, finding pages for the file.

## What changed

- **No garbage for a document's bytes.** Each was allocated three times: in the reply, alone, and again for its run. Replies now land in
  one array for each worker, and the run is written from the pile's pages. Young collections fell from about 70 a GB to 20.
- **A worker reads on while its last chunk is stored.** It used to stand still through the upload and the commit. One chunk at most is
  on its way, so a range's progress is still saved in order. The price is that a takeover can lose twelve chunks, not six. Under
  `--max-rate`, and for huge documents, the worker still waits. More workers sharing fewer buffers would do the same, but on paper that
  deadlocks with the lock that admits one huge document at a time, so it was not built.
- **`dataSize` in place of `$collStats`.** With 3,000 small collections, sizing them cost more than reading them: the member's processor
  time fell from 6.1 to 1.4 s, and a second backup from 2.9 to 1.9 s (busy machine).

An 8-core machine with two shards of one member, 2 GB, the three tools in turn three times
(`scripts/bench --size 2GB --members 1 --steps backup,backup-again`):

| | Before | After | mongodump |
|---|---|---|---|
| First backup, s | 5.55, 5.74, 5.49 | 5.27, 4.64, 4.77 | 13.4, 12.8, 14.6 |
| Its core-s/GB | 14.2, 14.3, 13.5 | 13.5, 12.7, 12.7 | 5.8, 5.1, 6.1 |
| Second backup, s | 4.63, 4.96, 4.08 | 3.91, 3.94, 3.83 | |
| Its core-s/GB | 10.7, 11.2, 9.1 | 9.3, 9.5, 9.6 | |

That is 1.16x and 1.18x by the medians, less than I expected, and the two changes were not timed apart. The machine is full: about 30
core-seconds on 8 cores. 500 MB/s a shard would take about six cores a shard, member included, and was not reached.

## What did not help

**Compression**, again. 32 KiB blocks, one thread:

| zstd | Ratio | MB/s |
|---|---|---|
| Level 1, with a minimum match of 5, 6 or 7 and hash tables of 11 to 14 bits | 2.10 to 2.28 | 337 to 366 |
| Level 1, 64 KiB blocks | 2.35 | 375 |
| Level -1 | 2.03 | 411 |
| Level -5, minimum match 7 | 1.61 | 622 |
| Level -30, minimum match 7 | 1.14 | 1,556 |

Uploading and storing cost about 4 core-seconds for each stored GB, so a faster level hands back half its gain or more, and every restore
would download more. mongodump's 3 core-seconds buy no compression and no sync.

**The compiler** is the largest cost of a small backup by a new agent. The agent's core-seconds in its first backup, single runs:

| Flags | 250 MB | 1 GB |
|---|---|---|
| As shipped | 4.9, 4.9 | 9.6 |
| The SDK, HTTP client and driver kept from C2 | | 10.1 |
| Less inlining | | 9.9 |
| Transparent huge pages | | 10.6 |
| C2's thresholds 7 to 20 times as high | 5.6, 5.7 | |
| All thresholds 10 times as high | 4.5 | |
| C1 only | 2.9 | 8.2 |

I expected higher thresholds to shorten C2's queue; the code only stayed longer in its slow, profiled form. C1 alone wins, but the JVM's
AES and GHASH instructions are used only by C2, and real stores are behind TLS. That was not measured, and C1 was not taken. An agent that
has run for a while does not pay this cost at all.

**Uploads** leave the SDK's HTTP client in pieces of a few KB, which no option of its changes. A client of our own might save 0.5 core-s/GB.

## Other shapes

The same 8-core machine, one run each, later. Its host was busier by then: the reference job cost 17.5 core-s/GB, not 12.7.

| Seconds | First backup | Second | mongodump |
|---|---|---|---|
| 2 GB, ascending ids, 256 MiB of cache a shard | 7.0 | 6.1 | |
| 2 GB, random ids, the same cache | 7.6 | 6.2 | |
| `one-huge`, 2 GB | 10.1 | 8.9 | 28.4 |
| `many-small`, 3,000 collections | 3.8 | 2.7 | 6.7 |
| `many-indexes`, 500 MB | 4.3 | 3.3 | 4.0 |
| `random-ids`, 400 MB | 4.1 | 3.3 | 3.2 |
| `big-documents`, 400 MB | 3.8 | 2.5 | 1.2 |

Random ids beyond the cache run at 92% of ordered ones, though the files were in the page cache. `verify` then took about three minutes,
as it reads the cluster in `_id` order. Small jobs still lose to mongodump: starting the command, the first log and the plan take 1.5 s
before the first large chunk, and the agents are compiling throughout.

## Ten times the data

Another 8-core machine on a busy host, two shards of one, one run each (`--oplog 512MiB --steps backup,restore`):

| | Backup, s | Load, s | Peak RSS after each, MB |
|---|---|---|---|
| 500 MB | 5.5 | 13.0 | 431, 460 |
| 5 GB | 14.7 | 77.6 | 468, 493 |
| 500 MB, random ids, 256 MiB of cache | 4.0 | 15.8 | 447, 465 |
| 5 GB, random ids, the same cache | 14.8 | 88.3 | 453, 491 |

A first try with 6 GB backed up twice (13.8 and 12.8 s, 475 MB), and then its load failed at 501 MB. I had thrown the message away. The
5 GB run left 5.7 GB of the same size of disk free, so that one had very likely filled it.

## `--max-rate`

From the catalog's upload to the manifest's, on the busy shared machine. The whole command takes 1 to 2 s more.

| Data | Limit, MB/s | Measured |
|---|---|---|
| 1 KB documents | 1, 30, 100, 200 | 1.00, 29.9, 98.9, 197.8 |
| Random ids | 20, 60 | 19.9, 59.8 |
| 1 MB documents | 5 | 4.99 |

## The application's latency

One shard of three with a 4-core machine for each member, the store on a fifth machine, and the config group, router and load on a
fourth. 2 GB, no `--max-rate`; a secondary made every copy, at about 120 MB/s. `lab latency --size 2GB --rate 500` alternates 22 to 25 s
without a backup and 30 to 36 s of backups. p99 in ms:

| Round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Median |
|---|---|---|---|---|---|---|---|---|
| No backup | 20.6 | 23.0 | 20.8 | 18.1 | 19.8 | 20.4 | 28.0 | 20.6 |
| Backups | 20.8 | 23.7 | 28.0 | 20.2 | 20.2 | 25.9 | 26.4 | 23.7 |

That is 15% by the medians, within the goal of 20%, so nothing was changed. Rounds 3 and 6 exceed it, by about as much as the quiet
windows differ among themselves. At 1,500 writes a second this cluster was saturated: p99 ran from 114 ms to 2.3 s with no backup, and from
195 ms to 2.2 s with one. In the three rounds that began without a backlog, the backup made it 1.4, 2.2 and 12 times worse, so a cluster
with no headroom needs `--max-rate`. What saturated was not found.
