# What the fixes after 0.2.0 cost

Many of them add a check: a second write for the lock, a look at the members before a restart, a comparison after a rewind. Release 0.2.0 and 690aac8 were timed alternately,
three times each, on an idle AMD EPYC machine with 32 cores:

```sh
scripts/bench --size 200MB --run cutline --steps backup,hourly,rewind,restore,files
```

| Seconds | 0.2.0 | 690aac8 |
|---|---|---|
| `backup` | 4.28, 3.23, 3.23 | 4.08, 3.44, 2.94 |
| `hourly` | 1.23, 1.51, 1.33 | 1.45, 1.57, 1.47 |
| `rewind` | 5.30, 5.57, 5.35 | 5.60, 5.79, 4.92 |
| `restore` | 6.83, 6.43, 6.04 | 6.15, 6.76, 5.76 |
| `files` | 7.27, 8.34, 7.65 | 8.17, 8.35, 7.81 |

Every result was exact. The medians of `hourly`, `rewind` and `files` rose by 0.1 to 0.5 s, and the ranges overlap. `undo`, `copy`, the second look of `prune`, and the
comparison that follows a full copy were not timed.

## At 2 GB

By 6d4146e a member read its built files again before the swap, which grows with the data. The same way, on another such machine:

```sh
scripts/bench --size 2GB --seed 41 --writes 100000 --run cutline --steps backup,hourly,get,rewind,restore-time,files
```

| Seconds | 0.2.0 | 6d4146e |
|---|---|---|
| `backup` | 5.75, 6.17, 5.56 | 6.35, 6.36, 6.39 |
| `hourly` | 1.13, 1.55, 1.37 | 1.29, 1.42, 1.30 |
| `get` | 1.10, 1.58, 1.29 | 1.18, 1.35, 1.12 |
| `rewind` | 7.37, 7.12, 6.24 | 7.19, 7.27, 7.70 |
| `restore-time` | 26.15, 25.40, 20.90 | 23.56, 22.52, 23.01 |
| `files` | 12.93, 14.21, 12.21 | 14.75, 12.65, 14.44 |

Every result was exact. A full backup is slower in every run, by 0.6 s at the median, and an agent's peak memory in it rose from 562-589 MB to 610-626. The median of `files` rose by 1.5 s, and the ranges overlap.

## A majority's no-op in each backup

By 3d3fbab each group's part waited for a majority to commit its no-op, and read the log's tail once more. At 200 MB, the same way, on a machine whose host was busier:

| Seconds | 6d4146e | 3d3fbab |
|---|---|---|
| `backup` | 4.08, 4.19, 3.74 | 3.86, 3.91, 4.26 |
| `hourly` | 1.45, 1.68, 1.60 | 1.61, 2.21, 2.01 |
| `get` | 1.34, 1.67, 1.49 | 1.42, 1.62, 1.42 |
| `rewind` | 5.22, 7.50, 5.90 | 5.98, 6.63, 7.36 |
| `restore` | 7.56, 6.39, 7.30 | 6.63, 6.99, 7.16 |
| `files` | 9.05, 8.16, 9.25 | 9.17, 9.54, 9.00 |

Every result was exact. The median of `hourly` rose by 0.4 s.

## The whole release

0.2.0 and 230db1a on the reference job, the same way. The host was busy in 0.2.0's first run and in the other's third.

```sh
scripts/bench --size 2GB --seed 41 --steps backup,hourly,get,rewind,restore-time,restore,files
```

| Seconds | 0.2.0 | 230db1a |
|---|---|---|
| `backup` | 6.20, 5.53, 5.57 | 6.08, 5.96, 6.53 |
| `hourly` | 1.35, 1.36, 1.23 | 1.33, 1.31, 1.39 |
| `get` | 1.36, 1.37, 1.13 | 1.24, 1.22, 1.27 |
| `rewind` | 7.84, 6.20, 6.00 | 6.83, 6.71, 7.54 |
| `restore-time` | 29.51, 22.02, 22.44 | 23.55, 21.84, 39.80 |
| `restore` | 23.09, 20.94, 21.05 | 22.41, 21.13, 24.32 |
| `files` | 12.32, 12.29, 13.52 | 14.20, 13.63, 15.48 |

Every result was exact. `files` is slower in every run, by 1.9 s at the median. The medians of `backup`, `rewind` and the loads rose by 5% to 10%, and their ranges overlap.

## Larger seals

A seal repeats compaction's state, which gained each base's line and the verdicts on seams. In `SimulatedWeekTest` at its highest write rate the largest grew from 4,853 bytes
to 5,190, and the mean from 3,031 to 3,122. That broke the test's bounds of 5,120 and 3,072, which rose by no more than that growth.

## On 48 shards

One member each and 100 MB in all, on one 32-core machine, the same way. Every result was exact.

| Seconds | 0.2.0 | c1720c4 |
|---|---|---|
| `backup` | 7.22, 6.41, 6.12 | 7.16, 7.04, 7.11 |
| `hourly` | 3.67, 3.68, 2.43 | 4.12, 3.84, 3.95 |
| `restore-time` | 12.81, 10.91, 11.11 | 12.72, 12.28, 11.81 |

A first try ran at low priority on a machine with a load average of 250. Its config member could not answer in time, so leases kept lapsing. The backup was done after 322 s, and the rest was stopped.
