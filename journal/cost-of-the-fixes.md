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

Every result was exact. The medians of `hourly`, `rewind` and `files` rose by 0.1 to 0.5 s, and the ranges overlap. Larger data, `undo`, `copy`, the second look of `prune`, and the
comparison that follows a full copy were not timed.
