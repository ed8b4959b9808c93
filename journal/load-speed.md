# How fast a load can be

## Problem

The goals were twice mongorestore's speed on the reference job, and an almost empty restore in 4 s. The second was met. **The first was
missed:** on the reference shape a load is only about 1.2 times as fast as mongorestore, because both make three members do the same work.

Every number here but one is from a **busy shared machine**: 32 cores at a load average of 35 to 160, MongoDB 8.0.23. Wall times of identical
runs differ by up to 2x. CPU seconds repeat to about 15%, so they carry the decisions. The exception is one run of the full 2 GB reference job on a
quiet 32-core machine, at `8945a15`: 22.2 s against mongorestore's 27.3 s (1.23x), 25.3 s with the log, and 3.2 to 3.5 s almost empty.

## What the servers spend

[`experiments/load-shapes`](../experiments/load-shapes) loads 300,000 documents of 1 KB into one replica set of three. CPU is the sum
over the members, up to a checkpoint. Three runs each.

| Option | Wall s | Server CPU s | Verdict |
|---|---|---|---|
| Insert, 8 batches of 2 MB at once, each at majority | 3.6, 3.3, 2.4 | 23, 24, 23 | The first version |
| ... 4 at once | 3.3, 4.7, 3.3 | 24, 26, 28 | |
| ... 16 at once | 3.4, 5.2, 2.3 | 24, 26, 28 | |
| ... 16 of 0.25 MB | 4.3, 3.2, 3.0 | 26, 26, 31 | |
| ... 4 of 8 MB | 2.4, 2.9, 2.4 | 23, 24, 26 | Costs the agent memory |
| ... a transaction each | 2.7, 4.4, 1.8 | 27, 27, 25 | No gain |
| 4 of 2 MB at `w:1`, then a barrier | 2.2, 3.0, 1.5 | 24, 24, 24 | **Chosen**, as 6 of 1 MB |
| Two indexes first, then insert | 5.0, 8.1, 3.3 | 46, 47, 46 | Only under 4 MB |
| Two indexes afterwards, one command | +1.5, 1.7, 1.7 | +4.5, 5.1, 4.7 | |
| ... a command each | +1.0, 1.2, 1.0 | +4.9, 5.9, 5.4 | **Chosen**, up to three builds |
| Hashed shard-key index kept during the inserts | 2.7, 6.5, 2.3 | 34, 34, 34 | |
| ... dropped, and built afterwards | +0.8, 0.8, 0.9 | +2.3, 2.5, 2.8 | **Chosen** |
| Verify by reading back | 0.5, 0.7, 0.6 | 0.4, 0.4, 0.5 | **Chosen**, beside the index builds |
| Verify by `dbHash` | 0.8, 0.8, 0.8 | 0.8, 0.9, 0.8 | Slower, and blocks the database |

Reading back is under 2% of the cost and ends before the index builds do, so moving it to secondaries was not built. Index builds use a
commit quorum of a majority; the default waits for every member, and so for ever if one is down. The two were not timed against each
other.

A `perf` profile of the members during the inserts: 41% in the secondaries' writer threads, 25% in the primary's connections, 20% in
eviction. By function, about 21% is snappy and 25% is yielding and switching threads, which this overloaded machine inflates. I guessed
that the yielding came from many threads appending to one page, and tried two cures:

| Guess | Result |
|---|---|
| Insert into 16 `_id` ranges at once | Worse: 26.4, 26.5, 28.5 CPU s against 24.9, 25.3, 25.0 in order |
| Fewer replication writer threads | Not tried: 8.0.23 refuses to change `replWriterThreadCount` while it runs |

So about 80 CPU s a GB for inserts is a floor for anything that goes through the oplog. Only not replicating the documents, or not
writing the unchanged ones ([rewind](../docs/rewind.md)), gets under it.

## Majority on each batch, or barriers

With `w:majority` every batch proves itself, and no rollback needs thought. But the primary then idles while the secondaries write.
Both were built, and run in turn on 500 MB and 2 shards of 3, from the command to its end:

| Batches | Wall s |
|---|---|
| 8 of 2 MB, majority | 11.1, 9.9, 9.3 |
| 4 of 2 MB, `w:1` | 9.5, 9.6, 10.3 |
| 8 of 2 MB, `w:1` | 11.4, 8.7, 8.3 |
| 4 of 0.5 MB, `w:1` | 7.9, 9.4, 8.2 |

That is 3 to 16% on the means, inside the noise. Barriers were kept because they also won all three runs above, and need less of the
agent's memory. A barrier counts only if the election id has not changed; `RollbackIT` loses acknowledged inserts on purpose.

A flight recording of the worker showed it waiting for inserts for 3.3 s of a 5 s fill, and for the store for 0.01 s. So one fold thread
for each collection is enough here, and splitting the fold by key range was not built.

## From the command to verified data

`scripts/bench --oplog 512MB --steps backup,restore --run cutline,tools`, 2 shards of 3. The tools run one after the other, so the
machine's load differs between them.

| Shape | Load s | mongorestore s | Server CPU s/GB, load / mongorestore | Own CPU s/GB, load / mongorestore |
|---|---|---|---|---|
| Reference, 600 MB, before barriers | 15.0 | 14.2 | 122 / 121 | 42 / 10 |
| Reference, 800 MB | 14.0 | 22.5 | 121 / 124 | 42 / 10 |
| Reference, 800 MB, again | 12.9 | 12.6 | 124 / 116 | 44 / 10 |
| Hashed shard key, 800 MB | 20.2 | 29.5 | 143 / 180 | 60 / 10 |
| 1 MB documents, 400 MB | 6.0 | 2.3 | 74 / 51 | 67 / 6 |

The 1.6x of the second row is the machine, as the equal server CPU shows. With 150,000 writes in the log, the 600 MB load took 20.0 s.

A load also does what mongorestore does not: it verifies, switches, and stores everything it wrote in the log, so that history is
unbroken. Of 22.5 agent CPU s in one 500 MB load, 7.3 were the JIT compiler, 3.8 the log and 2.4 garbage collection. Two ideas are
untried: pausing compaction during a restore, and having the log refer to the backup's runs in place of the inserts made from them.

## Fixed costs

An almost empty load took 3.8, 2.7 and 3.1 s: about 1.0 s for the command's start and its check, 0.8 s to check again, stage and fill,
0.2 s to block writes and wait for the log, and 0.8 s to switch. Waiting for the log before the block as well was added afterwards.

A rename through mongos takes about 0.2 s and scales poorly. While writes are blocked no other DDL can run, so an unsharded collection
is renamed on its own shard instead. 1,000 small collections then took 24.7 s, of which the switch was 4 s; the same through mongos was
not timed, and neither were 10,000. In that run writes were blocked for 5 s more before the first rename, probably because the log's
member was behind on the DDL. That is why the log now catches up before the block.
