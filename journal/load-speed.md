# How fast a load can be

## Problem

The goals were twice mongorestore's speed on the reference job, and an almost empty restore in 4 s. The second was met. **The first was
missed:** on the reference shape a load is only about 1.2 times as fast as mongorestore, because both make three members do the same work.

The first half of this page is the work for 0.1.0, and [the second](#after-010-where-the-time-goes) came later. Every number in the first but one is from a **busy shared machine**: 32 cores at a load average of 35 to 160, MongoDB 8.0.23. Wall times of identical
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
unbroken. Of 22.5 agent CPU s in one 500 MB load, 7.3 were the JIT compiler, 3.8 the log and 2.4 garbage collection.

## Fixed costs

An almost empty load took 3.8, 2.7 and 3.1 s: about 1.0 s for the command's start and its check, 0.8 s to check again, stage and fill,
0.2 s to block writes and wait for the log, and 0.8 s to switch. Waiting for the log before the block as well was added afterwards.

A rename through mongos takes about 0.2 s and scales poorly. While writes are blocked no other DDL can run, so an unsharded collection
is renamed on its own shard instead. 1,000 small collections then took 24.7 s, of which the switch was 4 s; the same through mongos was
not timed, and neither were 10,000. In that run writes were blocked for 5 s more before the first rename, probably because the log's
member was behind on the DDL. That is why the log now catches up before the block.

## After 0.1.0: where the time goes

Numbers marked *busy* are from the shared 32-core machine at a load average of 40 to 90, with the clusters in memory (`/dev/shm`). The judge
accepted every timed restore, but for the two noted below.

The reference shape at 1 GB, *busy*, by the oplog's clock: 1.9 s to the first insert, 10.1 s of inserts, 2.5 s of index builds, 1.2 s until the
first rename and 1.0 s to the end. The servers used 119 core-seconds and the agents 35. **With no disk at all the servers' cost was the same**,
and a load took 12.1 s against mongorestore's 17.1 s, at 131 and 126 core-seconds a GB. So twice mongorestore's speed is still out of
reach through the oplog. [Restoring by files](../docs/files.md) is the design that avoids that cost.

### Server parameters

Two loads each, *busy*, against 118 to 124 server core-seconds for the defaults. None was kept.

| Set on every member while it runs | Core-seconds |
|---|---|
| `replBatchLimitOperations` 50,000 | 127, 112 |
| `minSnapshotHistoryWindowInSeconds` 1 | 118, 125. It also broke the judge's snapshot read, so these two went unchecked |
| WiredTiger's dirty and update targets at 40%, triggers at 60% | 114, 126 |

### The log held the load back

One thread read the oplog, compressed a slice, uploaded it and committed it, in turn. That kept up with a store on loopback. Behind
[a proxy](../experiments/distant-store) that adds 30 ms to a request and allows 80 MB/s, the load stood for about 6 s of 31 "waiting for the log",
and the longer the load, the nearer it must come to the log's own rate. Now two full slices are compressed and uploaded while the next is read.
One unsharded collection of 1 GB, *busy*: 31.2 s before, 25.2 and 26.4 s after.

Two other ways were thought through and not built:

- **A log that refers to the backup's runs** in place of the inserts. It would save about 6 core-seconds a GB of 150. But retention would have
  to keep what the log refers to, in a store that `--from` may not write to.
- **Compaction that stands back.** It took about 5 core-seconds a GB and was never on the critical path. A load of 750 GB would leave
  60,000 unmerged slices.

### The worker was on the wrong machine

Secondaries' agents claimed every job first, which suits a backup. In a load it meant that every document crossed the network to the
primary, and again when it was read back. One machine hides that. So one shard's members were put on three 8-core virtual machines, joined by
tunnels that are much slower than a real network, and loaded with one unsharded collection of 1 GB:

| Worker | Indexes built at, s | Whole load, s |
|---|---|---|
| Beside a secondary, 0.1.0 | 34.3, 33.4 | 45.8, 41.6 |
| Beside a secondary, ten runs of the batch shapes below | 26.6 to 38.9 | 37.5 to 53.7 |
| **Beside the primary** | 30.5, 32.2, 28.4 | 32.4, 34.4, 30.2 |

The gain is the read-back, which had outlasted the index builds by 7 to 16 s. It will be smaller on a fast network. In the last row the store
was across the network too, and the build also had other commits' shorter start. Reading back from the worker's own secondary would have saved only one of the
two crossings, and would wait for a member that may lag; it was not built. A fourth run filled one secondary's disk, as only the primary's is
watched. It failed with nothing changed, and that member exited.

Thread dumps had shown the fold waiting for the oldest insert half of the time and for the store a quarter, so I expected a queue of ready
batches to gain a good deal. **No gain could be shown.** On those machines, seconds until the indexes were built:

| Batches of | Queued | At once | Seconds |
|---|---|---|---|
| 1 MB | 6 | 6 | 32.3, 30.0; and the 28.4 above |
| 1 MB | 24 | 6 | 26.9, 35.8, 30.7 |
| 1 MB | 24 | 3 | 33.4, 38.9 |
| 1 MB | 24 | 12 | 27.3 |
| 4 MB | 8 | 6 | 26.6 |
| 0.25 MB | 48 | 8 | 27.4 |

### Many collections

`setAllowMigrations` runs a cluster-wide coordinator, twice for each sharded collection and once with writes blocked. The config group's oplog
showed that all it changes is one field, so the load now sets that field; `BalancingIT` checks on each version that it stops a migration. Small
collections are filled sixteen at a time, up from six, and apart from the large ones, which go largest first. Sending 64 DDL commands at once in
place of 16 gained nothing (19.6 s against 19.0 s for 200 sharded and 1,000 unsharded collections, *busy*).

I expected more from the field. On an 8-core machine 200 sharded collections took 51.8 s before and 49.0 s after, with 8% less server time. Sharding
and renaming them is nearly all of it, and **the renames keep writes blocked for about 0.1 s a collection** there.

The fifth load in a row of those 1,200 collections **aborted two members**, at their limit of 20,000 open files: each collection and index is
a file, and replaced ones stay open for five minutes. A load now counts first. That limit is also why 10,000 collections on one shard were not timed.

### Huge documents

With collections of 15 MB documents that do not compress, beside 40 of 3.5 MB, the second load by 0.1.0 ran all three agents of a shard out of
heap. Six collections were folded at once, and a document is held several times over between the store and the socket. Now
a collection with a document above 2 MB is filled alone, small ones share 8 MB, and 24 MB may be on the way to the server. Three loads in a row then
passed, at 456 MB RSS. **One agent that holds the fill, the log and compaction together, as in a group of one, still ran out** on its second load.

A heap dump of that failure held 247 MB and no leak: about 58 MB in the driver's buffer pool, which cannot be sized, 45 MB in the fill, 35 MB
in the log and 75 MB in compaction, merging the fill's own inserts. A larger heap would break the limit of 512 MB RSS. So fills, rewinds and
compaction take turns with large documents, and the log, which may never wait, stores such an entry alone. The price is that this agent's
compaction stands still while such a collection is filled. The most that was live after a full collection, in `HugeDocumentsLoadIT`, one run each:

| Version | Documents | Heap | Most live |
|---|---|---|---|
| Before | 16 of 15 MB | 288 MB | Ran out |
| Fill and compaction take turns | The same | 288 MB | 234 MB, late in the run, where it rewinds |
| Rewinds too | The same | 224 MB | Ran out at 187 MB, with the log holding five copies or more |
| **And a block is let go before its frame is copied** | The same | 256 MB | 194 MB |
| The same | 40 of 16.7 MB | 288 MB | 215 MB |

A backup's copy [shares this turn](bugs/copy-beside-huge-compaction.md) too.

### Not built

- **Keeping a collection that has not changed.** It needs a scan of the live collection, and proof that nothing wrote between that and the
  block. Rewind has both already, so it would help only with `--from` or across a gap in the log.
- **Folding one collection on several threads.** The fold took about 5 core-seconds a GB, and three replicating members take longer than that.
- **Reading back beside the inserts.** It would shorten the load only of a collection that has no secondary index.

### Every shape

`lab bench --shape SHAPE --size SIZE --writes 100 --steps backup,restore`, each run on a fresh cluster of two shards of three, with everything on one
8-core virtual machine. The three took turns. Those machines' speed drifted by up to 2x, so compare within a turn. "Load" is before the change for
huge documents. One more run of 0.1.0 on the reference shape printed no result, and I did not find out why. Random ids were not reached.

| Shape | 0.1.0 | Load | mongorestore |
|---|---|---|---|
| Reference, 1 GB | 41.1, 42.3 | 45.4, 41.6, 42.4 | 32.1, 30.9, 34.6 |
| 400 MB of 1 MB documents | 11.4, 8.0, 8.4 | 11.6, 7.8, 9.1 | 7.1, 4.3, 5.3 |
| 400 MB with 20 indexes | 29.7, 16.1, 23.9 | 28.0, 15.3, 31.4 | 20.6, 11.9, 26.7 |
| 400 MB in one unsharded collection | 15.5, 9.5, 17.6 | 14.5, 10.0 | 9.3, 10.3 |
| 1,000 small collections | 36.7, 30.9 | 29.3, 24.3 | 49.6, 46.9 |
| 3,000 small collections | 73.3 | 72.9 | |

**Where the processors are all busy, none of this made a load faster**, but perhaps for 1,000 small collections, and mongorestore wins on large
ones. The servers do about the same work for both, and agents on their first load add 45 to 130 core-seconds a GB to mongorestore's 8 to 19.
In a profile of the many-collection load on the shared machine, the JIT compiler was 16 of the agents' 30 core-seconds. With the folder in memory, 0.1.0
took 38.4 s for the reference shape, so the disk was not the limit. The gains above are for a distant store, and for members on separate machines.

## Smaller rules of a load

- Each shard's holder is beside the primary if it can be, and takes the largest collection first. Progress counts once a majority holds it.
- A capped collection is filled in batches of 1 MB, each of which waits for a majority, so that no election can change its order.
- While an agent fills a collection with a document above 2 MB, it puts off any compaction of such documents, to stay within its heap.
- A load that would take a member past its limit of open files is refused, because a `mongod` that runs out of them aborts.
- A load costs the servers about as much as `mongorestore` does.
- Each sharded collection is renamed by the whole cluster while writes are blocked: 200 took 22 s with two shards of three on one 8-core machine, and 4.5 s on 32 cores.
