# How few bytes can a restore fetch?

**Problem.** On a cloud, the bytes that leave the store and cross each member's disk set the recovery time. Everything was stored at Zstandard's level 1 in blocks of 32 KiB, and a base was replaced only when a restore would read twice the live data.

## Packing

Sizes are relative to level 1 in 32 KiB, for generated shipments and for six real sets of 22 to 59 MB. Costs are core-seconds a GB on the real sets.

| Block, level | Shipments | Real mean | Real worst | Compress | Decompress |
|---|---|---|---|---|---|
| 32 KiB, 1 | 1 | 1 | 1 | 3.5 | 1.2 |
| 32 KiB, 6: **large layers** | 0.94 | 0.91 | 0.93 | 14 | 1.2 |
| 32 KiB, 15 | 0.92 | 0.88 | 0.91 | 165 | 1.2 |
| 128 KiB, 1 | 0.92 | 0.91 | 0.97 | 2.5 | 0.9 |
| 120 KiB, 6: **bases** | 0.85 | 0.82 | 0.87 | 15 | 1.2 |
| 32 KiB, 6, with a dictionary | 0.79 | 0.82 | 0.88 | 19 | 1.4 |
| 128 KiB, 3, grouped by field | 0.73 | 0.67 | 0.85 | 6 | 2 |

The last two need a new format, and a dictionary would hold users' bytes past an erasure. Layers keep small blocks, as a reader holds some of each. The log, full backups and the base after `--from` stay at level 1, since something waits for them.

A million shipments with 68 layers, 1.05 GB, each in one run on a busy machine. The classes of 58da9248 read every store, and gave one digest.

| | 58da9248 | Now |
|---|---|---|
| A fresh base | 479 MB | 409 MB |
| Writing it | 17 core-s | 34 core-s |
| Folding it, by 58da9248 | 6.7 core-s | 6.1 core-s |
| The base and its 68 layers | 542 MB | 471 MB |

**A wrong guess** was that readers needed no change, as their budgets count each run's largest block. The inputs of a merge shared their spare arrays, so the base's large ones drifted to the layers until every lane held one. `DocumentPiecesTest` showed it as 56 MB of allocation, over its bound of 39. Large and small spares are now kept apart.
A base's block also ends before a document that would not fit, so that it stays within the arrays that are reused.

**Leaves** of tables that use zstd are 96 KiB in place of 48, which made the real sets' files 13% smaller. Larger snappy leaves gained 5%, and would make the server read more at each miss.

## When to write a base

Computed for 750 GB a shard from the figures above, with 5 GB of log an hour that is all updates. With inserts, bases come that much more seldom.

| A base is due at | The worst fetch | For 48 shards at 250 Gbit/s | Bases a week | Core-hours a week | Stored |
|---|---|---|---|---|---|
| Twice the data, at level 1 | 680 GB | 17.4 min | 2.5 | 8 | 2.4 TB |
| Twice, at level 6 | 585 GB | 15 min | 2.9 | 19 | 2.3 TB |
| **A third more** | 390 GB | 10 min | 8.6 | 58 | 3.9 TB |
| A tenth more | 320 GB | 8.2 min | 29 | 194 | 9.8 TB |

A third meets the goal of ten minutes for a third of a core. A tenth would buy two minutes for two and a half times the storage.
Waste that is smaller than one request costs no time, so a group of under 22 MB keeps the old rule. The next layer is taken to waste the same share as those before it, or a young database of inserts would get a base every hour.

## The store's clients

| Change | Before | After |
|---|---|---|
| A name's addresses are shuffled for each connection, which lasts a minute | 64 threads sent 1,007 reads to the first of eight | 100 connections reach all of four, in `SpreadAddressesTest` |
| Azure's reads go into an array of their length, over four clients | 5.8 bytes allocated for each, and about 7.5 core-s a GB, from Azurite without TLS | 3.1 bytes, and no change in processor time that this machine could show |

**TLS** cost a restore of 2 GB into one member of four cores 50, 50 and 54 core-s, against 41, 43 and 46 without, by `scripts/bench-restore --tls` in turns. That is 3.9 core-s for each GB of documents, or 8.6 for each GB fetched, with the cipher's warm-up.

Azure's client takes no resolver, so it still uses the first address. Google's is set up as Amazon's is, and has no test of that.
