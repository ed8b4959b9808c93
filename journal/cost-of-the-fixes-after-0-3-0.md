# What the fixes after 0.3.0 cost

Release 0.3.0 (2ef61616) against 51773803, in turn, three runs each, on an idle machine of 32 cores:

```sh
scripts/bench --size 200MB --run cutline --steps backup,hourly,get,history,rewind,restore-time,files
```

| Step | 0.3.0, seconds | With the fixes |
|---|---|---|
| Full backup | 3.73, 2.96, 2.95 | 3.30, 3.13, 2.93 |
| Hourly backup | 1.57, 1.28, 1.22 | 1.15, 1.15, 1.34 |
| `get` | 0.78, 0.77, 0.84 | 0.93, 0.87, 0.92 |
| `history` | 1.06, 0.97, 1.06 | 1.74, 1.82, 2.03 |
| Rewind | 4.14, 4.05, 4.42 | 3.95, 4.14, 4.54 |
| Load to a time | 7.06, 5.36, 5.55 | 5.17, 5.43, 5.69 |
| Restore by files | 7.70, 7.42, 7.84 | 7.25, 7.51, 8.01 |

Only `get` and `history` lie outside the release's range, and that was first put down to the fixes. It was noise. In three more runs each, against e134b68e, `history` took 1.0 to 1.8 s on both commits,
and every other step's median was inside the release's range.

The job has two shards and a few collections. It says nothing of the comparison at a backup's cut among thousands of collections, or of a log under updates that add fields.


## Against f235b9bf

The same command, three runs each:

| Step | 0.3.0, seconds | With the fixes |
|---|---|---|
| Full backup | 3.72, 2.81, 3.06 | 3.57, 3.16, 3.39 |
| Hourly backup | 1.38, 1.26, 1.42 | 1.42, 1.28, 1.33 |
| `get` | 0.97, 0.84, 1.01 | 0.94, 0.95, 0.91 |
| `history` | 1.11, 1.04, 1.88 | 1.12, 1.09, 1.09 |
| Rewind | 4.62, 3.90, 4.21 | 4.36, 4.21, 4.17 |
| Load to a time | 7.44, 5.15, 5.41 | 5.74, 5.60, 5.32 |
| Restore by files | 8.70, 7.33, 7.46 | 7.50, 7.18, 7.74 |

## Against a5557e93

It has all but one of the fixes.

| Step | 0.3.0, seconds | With the fixes |
|---|---|---|
| Full backup | 3.91, 3.15, 3.34 | 3.20, 3.22, 3.73 |
| Hourly backup | 1.75, 1.20, 1.52 | 1.38, 1.57, 1.48 |
| `get` | 0.92, 0.80, 0.93 | 0.97, 0.93, 0.90 |
| `history` | 1.15, 1.13, 1.17 | 1.19, 1.24, 1.09 |
| Rewind | 4.59, 4.14, 4.57 | 4.35, 4.22, 4.40 |
| Load to a time | 6.61, 5.71, 5.77 | 5.86, 6.41, 6.41 |
| Restore by files | 8.11, 8.08, 8.03 | 8.24, 8.32, 8.17 |

Every restore by files was slower, by 0.16 s in the median. The load's median is 0.64 s higher, and inside the release's range. That of `history` is 0.02 s above it.

## At 5ff6c8ec

200 MB, three runs each, alternating with 2ef61616, in seconds.

| Step | 2ef61616 | 5ff6c8ec |
|---|---|---|
| Backup | 3.83, 3.20, 3.19 | 2.93, 3.45, 3.24 |
| Hourly | 1.49, 1.18, 1.36 | 1.39, 1.53, 1.53 |
| Rewind | 4.03, 4.10, 4.01 | 4.04, 4.58, 4.32 |
| Load | 6.58, 5.32, 5.57 | 5.55, 5.98, 5.76 |
| Files | 7.22, 7.56, 7.33 | 8.18, 7.58, 7.81 |

## A large restore by files

Three runs on a host that was partly busy had suggested that 58da9248 takes 13% longer than 2ef61616. **It does not.**
These are the seconds of `scripts/bench-restore --size 12GB --members 3 --cores 8`, in memory on a quiet machine of 32 cores, in turn.

| | Runs | Median | Before the build | core-s a member |
|---|---|---|---|---|
| 2ef61616 | 37.1, 22.6, 23.8, 23.0, 23.1, 22.7 | 23.1 | 2.3 | 136 |
| 58da9248 | 24.2, 22.9, 25.0, 23.6, 23.1, 22.4 | 23.3 | 2.6 | 135 |

In the first run the machine waited 708 s for its host's processors, and in no other for a second. What is left is a quarter of a second before the build, much as at 200 MB.

## Costs that were not timed

These are of 0.3.1. Others are given [with their fix](fixes-by-release.md#031).

- The log looks up the document of each update that adds a field, and the leader of a backup reads every group's catalog.
- `forget` reads all string ids of a collated collection. An undo compares shard keys, and its plan looks up the ids to reinsert. `diff` reads an id from the start of the window if an undo gave its shard key back.
- A rewind compares the shard key of each document that it replaces. While a backup waits to be kept, each round of retention reads every shard's catalog. The floor waits while the control tables cannot be read.
- With a folder store, each agent reads the control tables and lists the folder twice a second, and a command that changes it first waits for their vote. After a store has been emptied, the agents need up to a minute to agree on that.
- A partial restore that begins within 10 s of a write to its collections waits out those seconds. Each keeps one small control row. With `--from` and `--except`, it may search the target's oplogs once.
- A store that is lost during a rewind's rewrite holds the next restore up for 30 minutes. Under a lagging majority, a commit can take 40 s longer than the lag.
- A restore makes one more write and a few more reads while writes are blocked. The control tables can now grow to 20,000 renames, creations and drops for each group.
- The store gains a scope in the ledger's dirty spans, a further id at each take-over, and a mark on a collection that a kept backup has lost. Release 0.3.0 still reads it, but its agents leave an undo alone that began once all were upgraded.
- S3's errors keep their status and code, and may lose the server's sentence.
