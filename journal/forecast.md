# A forecast that learns

**Problem.** The forecast was 4 to 6 times too low on 48 shards, and nearly 3 times too high for 60 GB on 16 cores. `auto` chooses by it. Progress said "1s left" 45 s before the end.

**The model** now has these terms, fitted to earlier runs:

| Term | Value | From |
|---|---|---|
| Writing files | 9.2 core-s a GB and 0.68 core-µs an index entry, on the weakest member's cores, up to 20 | One shard of 10 to 60 GB on 8 to 32 cores; builds with 3 and 20 indexes |
| Each index of a load beyond three | 1.5 µs an entry | 400 MB with 20 indexes |
| The last of n like shards | 1 + 0.17 ln(n/2) | Loads on 3 and 48 shards |
| The leader, for each shard beyond two | 0.15 s, and 0.06 s under the block | The same, and files on 48 shards. The leader has been made cheaper since, so refit these |

`WorkloadTest` holds the first within 1.5 of seven of those runs. That is a fit, and no test of prediction.

**Learning.** No constants can serve: the same rewind has run at 5,500 and at 28,000 documents a second.

| Option | Outcome |
|---|---|
| Rates from the last backups | Not built. A backup is bound by a member's scan or by `--max-rate`, and a restore by neither |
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
The other two were equal. Many shards, other kinds of index and a slow store have not been measured against this model.

**Progress.** "Building indexes" was the last note of a group that had finished, and kept its lease. Such groups are now passed over, and the least advanced one is named.
A first query for index builds found none: the server lists the thread that builds as idle, so `currentOp` needs `$all`.
