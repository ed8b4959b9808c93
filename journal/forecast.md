# A forecast that learns

**Problem.** The forecast was 4 to 6 times too low on 48 shards, and nearly 3 times too high for 60 GB on 16 cores. `auto` chooses by it. Progress said "1s left" 45 s before the end.

**The model** now has these terms, fitted to earlier runs:

| Term | Value | From |
|---|---|---|
| Writing files | 9.2 core-s a GB and 0.68 core-µs an index entry, on the weakest member's cores, up to 20 | One shard of 10 to 60 GB on 8 to 32 cores; builds with 3 and 20 indexes |
| Each index of a load beyond three | 1.5 µs an entry | 400 MB with 20 indexes |
| The last of n like shards | 1 + 0.17 ln(n/2) of their median, or the slowest as it was measured | Loads on 3 and 48 shards |
| The leader, for each shard beyond two | 0.15 s, and 0.06 s under the block | The same, and files on 48 shards. The leader has been made cheaper since, so refit these |

`WorkloadTest` holds the first within 1.5 of seven of those runs. That is a fit, and no test of prediction.

**Learning.** No constants can serve: the same rewind has run at 5,500 and at 28,000 documents a second.

| Option | Outcome |
|---|---|
| Rates from the last backups | First rejected, as a backup has other bounds. That was wrong: [see below](#learning-from-backups) |
| The last restore's bytes a second | Rejected: it carries that restore's indexes and fixed costs over to any other |
| One factor for each route | Rejected: a slow start of a tiny restore would multiply the forecast of a huge one |
| Factors for overhead and for bulk, beside the block and under it, which share the error by their weights | Chosen |

Only restores with 20 s of bulk work count in the choice of route. Otherwise one election in a short rewind would make `auto` shun rewinds, and so never learn better.
A command that is given its route makes no forecast, as that would delay the start. The leader makes one after 8 s.

**Measured** with `scripts/bench-forecast METHOD SIZE`: two shards of three on one 32-core machine, in place, one run each. The host was busy in the first two rows.

| Route | First: forecast, measured | Second: forecast, measured | Block: forecasts; measured |
|---|---|---|---|
| Load, 2 GB | 27 s, 30.1 s | 30 s, **57.9 s** | 1, 1 s; under 3, 3 s |
| Files, 2 GB | 16 s, 14.4 s | 14 s, 16.7 s | 1, 1 s; under 3, 4 s |
| Rewind of 20 s of writes, 500 MB | 4 s, 3.4 s | 4 s, 3.1 s | 1, 3 s; under 4, 4 s |

The second load missed the goal of 1.5, as the same work took twice as long, for a cause that was not traced. That run reached its time limit before its result had been compared.
The other two were equal. Other kinds of index and a slow store have not been measured against this model.

**Progress.** "Building indexes" was the last note of a group that had finished, and kept its lease. Such groups are now passed over, and the least advanced one is named.
A first query for index builds found none: the server lists the thread that builds as idle, so `currentOp` needs `$all`.

## Learning from backups

In four earlier set-ups, from 1 core a member to 32, a load took 4.6 to 5.9 times as long as the full backup. So each shard now notes the speed of its full copy, unless that was limited, taken over or under 150 MB.
Where the shards' median is below 220 MB/s, the servers' work is stretched in proportion. A faster copy shortens nothing, as cores speed a copy up more than they do the servers. Files go by cores, as before.

While a rewind read the primary's snapshot, its lookups there were priced at 20 µs each, before the block.

The forecasts below are computed from the runs' sizes, and are not dry runs. The loads and the one-shard rewinds set the constants, so they are a fit.
The rewinds on 3 and 48 shards take each update for another document, which overstates them.

| Seconds: whole, blocked | Fixed rates | With backups and the snapshot | Measured |
|---|---|---|---|
| [Files](the-curve-on-real-machines.md), 3 shards | 28.7, 1.2 | The same | 28.8, 1.3 |
| Files, 48 shards | 49.1, 3.9 | The same | 47.7, 2.9 |
| Rewind, 3 shards | 7.3, **2.8** | 8.8, 6.2 | 10.1, 5.2 |
| Rewind, 48 shards | 18.5, **6.2** | 20.7, 11.2 | 19.5, 9.4 |
| [Load](earlier-figures.md#from-3-to-48-shards) on one core, 3 shards | **8.8** | 31.5 | 30.6 |
| Load on one core, 48 shards | **20.5** | 53.1 | 47.5 |
| [Rewind](rewind-from-snapshot.md#timings) of 1,150,000 documents | 103, 101 | 118, 93 | 91, under 69 |

**A miss.** On 48 shards under 180,000 updates a second, a real dry run gave 40 s and 3 s blocked for files. With a primary's machine lost on the way it took 83 s and 4.8.
Nine in ten members were verified at 49 s, and a busy `mongod` took up to 19 s to stop. The model knows nothing of the clients' load.

**Real dry runs of a load,** with `scripts/bench-forecast` on 12 and on 4 cores of a machine that ran other benchmarks too. One run each, and both results were equal. The first block on 4 cores is a miss.
The same load again differed by 1.45 from one run to the next, now with the first the slower. So the earlier 1.9 may be no more than such noise; its cause was not found.

| Load | First: forecast, measured | Second | Block: forecasts; measured |
|---|---|---|---|
| 1.5 GB, two shards of three | 34 s, 46.4 s | 46 s, 32.1 s | 1, 1 s; under 3, 3 s |
| 500 MB, one shard of three | 35 s, 48.4 s | 48 s, 33.2 s | **1**, 8 s; under **10**, 5 s |

## Many tables

On a machine with three to nine times as much work as cores, `departments` was forecast at 15 s and took 86, and 300,000 ranges at 65 s and took 124. Both misses were the machine's: idle, they took 19 s and 48.
But the phases of that idle run showed work that the model had no price for.

| Work | Measured | Price before | Now |
|---|---|---|---|
| The server creates a collection's or an index's table, and loads a few documents | 7 ms in `departments`, and 8 in `tenants` | 20 ms a collection | 7 ms a table |
| A member stops and starts with it | 8 ms in `departments`, where the tables are swapped, and 2 in `tenants` | None | 3 ms, for each member in turn |
| A database is checked and created | About 12 ms | None | 12 ms |
| The first view of a database, with writes blocked | 12 ms | None | 12 ms for any view |
| A zone range, with writes blocked | 0.1 ms, on a busy machine | None | 0.15 ms |
| A sharded collection among 500, which are staged side by side | 57 ms | 150 ms | 50 ms from the 32nd on, and its tables |

| Seconds | Forecast before | The run that was fitted | Forecast now | Three later runs |
|---|---|---|---|---|
| `departments` | 15 | 18.8 | 20 | 17.7 to 19.2 |
| `tenants` | 31 | 46.6 | 62 | 46.5 to 49.7 |
| `databases` | 20 | 25.5 | 37 | 28.2 to 29.2 |
| `sharded` | 90 | 44.9 | 63 | 46.7 to 47.5 |

In the run of all 40 shapes, the furthest forecasts were 1.8 times the result, for `sharded`, and 0.68 times, for `languages`. The prices are those of one kind of disk and of one member, and no other size was tried.
The model still adds staging to the build, though they run side by side. So it errs high where both are long.
