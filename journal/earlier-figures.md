# Figures of earlier releases

These stood in [the manual](../docs/performance.md) until it was cut to those of the present release. Many have not been taken again.

Each section says which release it timed. *Release 0.1.0* covers that release and the last builds before it; those figures have not been taken again.
The machines are AMD EPYC virtual machines whose hosts had other tenants, with MongoDB 8.0.23. They differ, so **compare only within a table**.
A figure is one run unless more are given. Sizes are of BSON, times are of whole commands, and every restore was compared with a snapshot of its source, and matched, unless a section says otherwise.

The **reference job** is 2 GB of 1 KB documents with two secondary indexes on two shards of three, then 500,000 writes with Zipf keys. The backup
takes 0.89 GB in the store. The servers, agents and store share one machine and its disk, with 1 GiB of cache a member. mongorestore gets ten
workers and collections that are already sharded, and mongodump writes uncompressed local files. [The benchmark](../docs/sandbox.md#the-benchmark) has more options.

```sh
scripts/bench --size 2GB    # the reference job, with mongodump and mongorestore beside it
```

## Restore by files

### One large shard

*This release, at 7953b2b and 4319432, against 043c5a3.* A whole `restore --from` of a generated store into an empty cluster: one collection of 1 KB documents with three indexes,
in a base and 68 layers, 20 ms away and without TLS. Everything ran on one idle machine of 32 cores, and **both the store and the files were in memory**.
Every document was then read from every member and compared with the generator's. The two versions took turns.

```sh
scripts/bench-restore --size 60GB --members 1 --cores 16 --dir /dev/shm/bench    # --checkout DIR times another version
```

| Members × cores | Sizes | Version | The smaller, s | The larger, s | Slope between them, MB/s | core-s/GB, the larger |
|---|---|---|---|---|---|---|
| 3 × 8 | 10 and 25 GB | This | 24.0, 27.8 | 43.0, 50.2 | 790, 670 | 10.1, 11.7 |
| | | 043c5a3 | 37.4 | 69.0 | 470 | 15.1 |
| 1 × 16 | 20 and 60 GB | This | 22.3, 27.7, 24.9, 25.9 | 51.7, 52.2, 56.4, 55.3 | 1,360, 1,630, 1,270, 1,360 | 9.9 to 10.8 |
| | | 043c5a3 | 45.8 | 86.5, 79.1, 86.6, 86.3 | 980 | 12.6 to 14.2 |
| 1 × 32 | 20 and 60 GB | This | 21.2, 21.7 | 41.8, 45.8 | 1,940, 1,660 | 11.9, 12.9 |
| | | 043c5a3 | 43.3 | 70.7 | 1,460 | 15.8 |

The build starts 6 to 9 s after the command, and the command ends 2 to 4 s after the last build. Processor time is that of one member's agent and build.
On 32 cores, writing the files holds the build back: see [the journal](build-at-size.md#what-bounds-it-now).

### On one machine

*Release 0.2.1,* at 230db1a. The reference job on 32 cores that ran nothing else, three times. All six members build on those cores at once, which is the worst case for files.
In the third run the machine's host was busy.

```sh
scripts/bench --size 2GB --seed 41 --steps backup,hourly,get,rewind,restore-time,restore,files
```

| Seconds | Cutline | MongoDB's tools |
|---|---|---|
| Restore a backup by files, into the emptied cluster | 14.2, 13.6, 15.5 | 26.0, 24.1, 25.7 |
| Load a backup | 22.4, 21.1, 24.3 | |
| Load to a second | 23.6, 21.8, 39.8 | cannot |
| Rewind an update to 1% of the documents | 6.8, 6.7, 7.5 | cannot |
| Full backup | 6.1, 6.0, 6.5 | 14.5, 13.7, 15.2 |
| Hourly backup | 1.3, 1.3, 1.4 | |
| `get` | 1.2, 1.2, 1.3 | |

A restore by files took 76 to 87 core-s/GB in Cutline and the store, for all three copies, and about 13 in MongoDB. Under mongorestore MongoDB took about 170.
An agent's peak memory was 0.6 GB in the backup, and 1.1 GB over all steps.

### With a machine for each member

*Release 0.2.0.* 7.9 GB with two secondary indexes, into a new shard of three 8-core machines set up by [`scripts/fleet`](../docs/many-machines.md). The store held the backup and
158,000 writes in 3.6 GB. Its machine sent at most 240 MB/s and lost packets, so three downloads take 46 s. Two of these restores were compared with the source, and matched.

| Way | Seconds | MB/s |
|---|---|---|
| Files | 58.0, 67.0, 75.3 | 105-135 |
| Files, [sharing the download](shared-download.md) | 36.9, 39.9, 43.7, 46.8 | 170-210 |
| The same, with one build paused for 7 s | 47.7, 50.8 | 160 |
| Files, with a copy of the store on each member's own machine | 23.0, 25.6, 26.2 | 300-340 |
| The same, with the primary and its agent killed half-way | 27.4 | 290 |
| Load | 144 | 55 |

A plain copy of the collection's finished file, from a member's disk to the same disk, took 5 to 9 s. On other such machines, where files took 52.7 s, a load and mongorestore both took 192.

### Sizes and shapes

*Release 0.2.0.* Whole commands, into an emptied shard of one member, with the store and everything else on the same 8-core machine. The first four rows share a machine.

```sh
scripts/bench --shards 1 --members 1 --cache 4GiB --writes 100000 --size 8GB --shape reference --steps backup,files
```

| Data | Files, s | core-s/GB | Full backup, s | The agent's peak memory, MB |
|---|---|---|---|---|
| 1 GB | 10.1 | 33 | 5.8 | 455 |
| 2 GB | 12.6 | 23 | 7.9 | 488 |
| 4 GB | 19.5 | 21 | 15.7 | 510 |
| 8 GB | 22.6 | 14 | 24.2 | 519 |
| 2 GB of random ids | 15.6 | 29 | 13.5 | 1,758; 869 in the backup |
| 2.3 GB with 20 indexes | 20.6 | 41 | 10.7 | 490 |
| 2,000 small collections (`--size 2GB --shape many-small`) | 61 | | 3.4 | 616 |

About 7 s of each restore is [fixed](recovery-time.md#what-is-left). Those 2,000 collections took a load 57 s and mongorestore 85, on a like machine.
[Copying a member's files and replaying the oplog](copy-and-replay.md) took 39.8 s for 3.9 GB, where a restore by files took 16.8.

### Many ranges

*Release 0.2.0.* One collection whose ranges alternate between two one-member shards, with one small document in each, all on one 4-core machine. The rewind undoes 100 updates.
`ManyRangesIT` with `-Dranges=N` repeats a row.

| Ranges | Full backup, s | `get` | Rewind | Load | Files |
|---|---|---|---|---|---|
| 50,000 | 6.6 | 1.3 | 7.2 | 18 | 25 |
| 300,000 | 11 | 3.1 | 16 | 73 | 135 |

## One member's build

*Release 0.2.0.* In a [restore by files](../docs/files.md), from a generated store 20 ms away to synced files with every page read back and decompressed. One run each, on 8 cores of an idle AMD EPYC virtual machine
with a 2 GB heap and no start-up cache. `scripts/bench-build FOLDER SHAPE INDEXES` repeats a row.

| Data | Shape, indexes | MB/s, cold JVM | MB/s, warm | core-s/GB, warm | Requests/GB | Files/data |
|---|---|---|---|---|---|---|
| 10.5 GB, 68 hourly layers | `10000000-68 3` | 665 | 691-746 | 9.7-10.5 | 318 | 0.64 |
| 2 GB, 24 layers | `2000000-24 3` | 388 | 671-727 | 9.0-9.2 | 311 | 0.64 |
| The same with a 512 MB heap | | 387 | 538-580 | 10.3-11.1 | 311 | 0.64 |
| The same with 20 indexes | `2000000-24 20` | 238 | 349 | 18.3 | 311 | 0.91 |
| 3 GB, random ids | `3000000-24-random 3` | 460 | 760 | 9.0 | 300 | 0.66 |
| 2 GB of small documents | `8000000-24-small 3` | 287 | 471 | 14.4 | 260 | 0.62 |

The process holds up to 0.4 GB more than its heap. 3,000 small collections with three indexes each take 6 to 8 s (`3000 collections`).

In a partial restore, a build slows down while its member has more than 50 writes by clients or 500 queries a second. Beside 1,000 writes a second on the same cores and disk it reads about 370 MB/s, and
the writes' p99 rises from 5-10 ms to 11-25 ms (`8000000-24 latency`). That takes `LimitNICE=20`, which `restore-by-files.conf` sets, or root. Without either the build only pauses,
and p99 can reach hundreds of milliseconds. On the three machines above, with 1,000 writes a second through a router, it read about 300 MB/s, and p99 rose from 26 to 44 ms.

## Sharing the download

*Release 0.2.0.* Three members' builds, with and without a [shared download](shared-download.md).

| Three builds of 4.2 GB | The store's link is 150 MB/s | 5,000 MB/s | The store serves |
|---|---|---|---|
| Each alone | 46.0 s | 12.8 s | 6.49 GB |
| Sharing | 17.5 s | 13.2 s | 2.16 GB |
| Sharing, and one is killed half-way | 18.4 s | | 2.23 GB |

These are medians of three runs of `scripts/bench-build FOLDER 4000000-68 group LINK`: cold builds of 4 threads each, on one idle AMD EPYC machine, 20 ms from the store.
Sharing cost each member 10% to 25% more processor time. Whole restores are timed [above](#with-a-machine-for-each-member).

## Backup and load

*Release 0.1.0.* Each tool in turn on the reference job, on 32 cores that ran nothing else. Percona Backup for MongoDB (PBM) 2.15.0 made logical backups to a
local folder, at its defaults but for a log slice every 15 s.

```sh
scripts/bench --size 2GB --steps backup,restore-time,restore --pbm DIR    # DIR holds PBM's programs
```

| Seconds | Cutline | PBM | MongoDB's tools |
|---|---|---|---|
| Full backup | 3.9 | 20.1 | 10.8 |
| Load, no log | 17.9 | 28.0 | 16.2 |
| Load to a second, with the log | 17.0 | 370 | cannot |

**A load is no faster than mongorestore.** Both make three members insert and index everything, and a load also reads everything back and stores it in the log.

An almost empty restore takes 3.5 s. `--max-rate` was kept within 1.1%, from 1 to 200 MB/s.

### With a machine for each member

One shard of three 8-core machines, and a fourth for the store, router and config group, [set up by `scripts/fleet`](../docs/many-machines.md). Their network is tunnels that
use their cores. The data is 3 GB, and the load also applies 511,000 writes.

| | Seconds | MB/s |
|---|---|---|
| Full backup; mongodump | 15.1; 48.0 | 197; 62 |
| Load to a second | 78.9, 70.3 | 40 |
| mongorestore | 65.4, 81.3, 81.8 | 37 |

With a 4-core machine for each member and 500 writes a second, a full backup raised the writes' p99 from 20.6 to 23.7 ms (`cutline lab latency`). Those are
medians of seven rounds, of which two were 27% and 35% worse. On a saturated cluster it rose 1.4 to 12 times, so use `--max-rate` there.

### Other shapes

Seconds, with everything on one 8-core machine whose speed drifted by up to 2x. Backups are single runs on one-member shards. Below a gigabyte,
starting and compiling Java weighs heavily, and MongoDB's tools mostly win.

```sh
scripts/bench --size 400MB --shape random-ids --steps backup,restore
```

| Shape | Backup | mongodump | Load | mongorestore |
|---|---|---|---|---|
| The reference, 1 GB | | | 41.6 to 45.4 | 30.9 to 34.6 |
| One unsharded collection: 2 GB backed up, 400 MB loaded | 10.1 | 28.4 | 10.0, 14.5 | 9.3, 10.3 |
| Small collections: 3,000 backed up, 1,000 loaded | 3.8 | 6.7 | 24.3, 29.3 | 46.9, 49.6 |
| 20 indexes: 500 MB backed up, 400 MB loaded | 4.3 | 4.0 | 15.3 to 31.4 | 11.9 to 26.7 |
| 400 MB of 1 MB documents | 3.8 | 1.2 | 7.8 to 11.6 | 4.3 to 7.1 |
| 400 MB with random ids | 4.1 | 3.2 | not timed | not timed |

From 0.5 to 5 GB on one-member shards, a backup went from 5.5 to 14.7 s and a load from 13 to 78 s. Random ids were copied at 92% of the speed of ordered ones, with 2 GB and 256 MiB of
cache, but the files were in the page cache. Loading 10,000 collections has not been timed.

## Rewind

*Release 0.1.0,* with `--method auto`. Two shards of three members with 1 GiB of cache each,
and every process on one otherwise idle **8-core** machine, so the servers were short of processors. The
damage is an update of scattered 1 KB documents in a collection with three indexes, after one write for every four documents.

| Data | Damage | Route | Seconds | Writes blocked |
|---|---|---|---|---|
| 1 MB | 92 documents | rewind | 3.7, 2.9, 3.0, 2.9 | under 3 s |
| 2 GB | 0.1% | rewind | 4.0 | under 3 s |
| 2 GB | 1% | rewind | 10.6 with cold agents, then 8.0, 6.9 | under 7 s |
| 2 GB | 10% | rewind | 29.8 | under 25 s |
| 2 GB | 50% | rewind, asked for | 99 | under 91 s |
| 2 GB | A small collection dropped | rewind, which loads it | 8.6 | under 3 s |
| 2 GB | The large collection dropped | rewind, which loads it | 74 | under 4 s |
| 1 GB | 10%; 25% | rewind | 22; 38 | under 18 s; 34 s |
| 1 GB | 50% | load | 47 | under 3 s |
| 1 GB | 0.1% | load, asked for | 41 | under 3 s |
| 2,000 collections of 20 documents | 20 of them; all | rewind | 7.1; 18.6 | under 4 s; 12 s |
| The same | 100 other documents | load, asked for | 48 | under 7 s |

The runs with a dropped collection or many collections were slowed by a stack sampler. A shard here rewrites about 5,500 documents a
second. A load becomes faster at about 25% damaged.

```sh
mvn -q -DskipTests package    # then: shipments, shards, members, and a METHOD:DAMAGE for each run
java -Dwrites=500000 -cp target/cutline.jar:target/test-classes cutline.restore.RewindBenchmark 2000000 2 3 auto:20000 auto:drop=scans
```

## Undo

Two shards of three, 300,000 documents of 1 KB, and one field added to every one, on a 32-core machine with no other work. Each column is a fresh cluster, and times the whole command.
The figures leave out the undo's last step, in which it waits for the log of its own run and reads it. That has not been timed, nor has its reading of the oplog before each batch.

| Command | Run 1 | Run 2 | Run 3 | Documents a second, median |
|---|---|---|---|---|
| `restore --method rewind` | 15.4 s | 12.6 s | 13.3 s | 22,500 |
| `undo --bad … --pace full`, after that rewind | 11.8 s | 10.7 s | 12.2 s | 25,500 |

The goal is 80% of the rewind's rate, and the worst run made 109%. At the default pace, among 1,000 majority writes a second:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The undo | 22.6 s | 27.2 s | 25.0 s |
| The writes' p99 in the 15 s before | 29 ms | 24 ms | 34 ms |
| Their p99 during it | 21 ms | 21 ms | **98 ms** |
| The slowest during it | 131 ms | 106 ms | 255 ms |

The goal is under 10 ms more at p99. Two runs met it, and one missed it, for a cause that is not known. On an overloaded machine (load average about 170, one run) the p99 rose from 27 to 578 ms.
A frozen holder's transaction was ended after 1.0 s, and a client that met such a transaction waited 1.1 s (one run each, on a busy machine).

```sh
mvn -q -DskipTests package    # then: shipments, shards, members, and the runs
java -cp target/cutline.jar:target/test-classes cutline.undo.UndoBenchmark 300000 2 3 rewind full    # or gentle+traffic, or gentle+freeze
```

### Millions of documents

*From when a rewind looked keys up while it rewrote, so expect more now.* One shard of three, with 3 GB and 1 GiB of cache a member, and a store with no delay, all on one idle machine of 32 cores. 2,250,315 documents were updated. One run each
(`-Doplog=6000`, and `3000000 1 3 rewind:2250000` for the arguments above).

| Route | Seconds | Writes blocked | The plan's forecast |
|---|---|---|---|
| Rewind | 79 | under 76 s | 209 s |
| Files, which `auto` chose | 18 | under 2 s | 23 s |

This damage is dense. As many documents scattered over 750 GB cost the server about three times as much, and [take 149 s to look up](#one-shard-at-full-size) first. That has not been run as a whole.

## Reading the store

```sh
scripts/bench-read FOLDER 3000000-68 pieces pieces cursor lookups lookups
```

*Release 0.2.0.* This generates 3.2 GB of 1 KB documents, as a base and 68 hourly layers that each write to 1.8% of them. It reads them from the directory
server with 20 ms added to each request, and checks every answer. The figures are from 8 cores of a shared 32-core virtual machine, a 2 GB heap and a
warm JVM. Processor time includes the S3 client and the check.

| Reading | Speed | core-s/GB |
|---|---|---|
| Everything, in pieces on 8 threads | 800 to 1,600 MB/s, by how busy the machine was | 4.1 to 5.2 |
| The same with 4 layers: ordered ids; random ids in 85 stripes | 1,700 to 1,900; 1,300 to 1,700 MB/s | 3.5; 4.0 |
| Everything, on one thread | 280 MB/s | 6.0 to 6.8 |
| 0.3% of the keys of 10.5 GB, scattered, at 0.32 requests and 80 KB a key | 11,400 to 11,900 keys/s; 4,900 in a cold JVM | |

This release's requests, with `8000000-68`, and the steps `pieces` and `load`:

| Reading | Heap | Requests for each stored GB |
|---|---|---|
| In pieces, as a restore by files does | 4 GB; 1 GB | 131; 328 |
| As a load does | 1 GB; 288 MB | 568; 1,416 |

With a heap of 288 MB, at most 133 MB was live at 3.2 GB and 157 MB at 10.5 GB. `DocumentPiecesTest` checks requests and memory at a small size.

## One shard at full size

```sh
scripts/rehearse FOLDER 3000000-68-scattered 250 get plan survey
```

*Release 0.2.0.* The store holds 844 million documents of 1 KB, of which 788 GB are live, in a base and 68 hourly layers: 41,579 objects. It is 20 ms away and allows 5,500 reads a second.
The readers, the S3 client and the directory server are real, and every answer is compared with documents that are computed without a fold. These stand in:

- The shard is 250 collections with the same 3 GB of documents, so no index sort is larger than that. It is a replica set, so there are no [ranges](#many-ranges).
- In these runs a read over the limit waited. The script refuses it, as S3 does. The link is loopback. Manifests, links and listings come from memory.
- No MongoDB runs, so nothing is rewritten or adopted.

One run each, with a heap of 4 GB and a budget of 8 processors on an idle AMD EPYC machine. Rows without seconds ran on a busy one, with Zipf keys.

| Step | Seconds | Requests | Fetched | core-s |
|---|---|---|---|---|
| `get` | 0.6 | 149 | 8 MB | 2 |
| The plan for ten minutes ago. It chose a rewind, at 4m18s against 40m for files, and counted within 0.6% | 2.4 | 1,268 | 47 MB | 9 |
| The survey of those ten minutes: 2,248,500 scattered documents | 149 | 785,168 | 168 GB | 778 |
| The fold of everything | | 255,506 | 407 GB | 3,413 |
| The files of everything, with three indexes, read back again and discarded. Eight builds at once on 32 cores, written to memory, with Zipf keys | 501 | 274,912 | 407 GB | 10,465 |
| The sweep of 415,790 keys, of which nine in ten are garbage, without its pauses | | 6,396 reads | 11 MB | 280 |

The survey is at the store's limit of requests, and reads nearly every layer whole. At a fifth of the size (`7500000-68-scattered 20`):

| The base | `get`: seconds, requests | Survey: seconds, requests |
|---|---|---|
| Ordered ids | 0.6, 149 | 29, 152,285 |
| Random ids, as a backup leaves them (`-random-striped`) | 0.7, 235 | 45, 243,001 |

`ShardRehearsalTest` runs every step on 1.3 GB in a heap of 288 MB, and limits their requests.

## What a backup costs the member

With `scripts/bench-image` on an idle 32-core machine: 10.5 GB in one member, all files in memory, and 80 MB/s for each upload to a distant store. One run each.

| Step | First chunk to last, s | Whole, s |
|---|---|---|
| Full backup, no delay | 10.4 | 12.2 |
| Full backup, 100 ms away | 10.8 | 23.5 |
| From the end of `restore --from` until the present is restorable, 20 ms away | 11.5 | 18.1 |

*Release 0.2.0.* A secondary spent 3.9 to 4.3 core-seconds for each GB of a full backup, and 3.1 for mongodump (0.6 GB, a busy machine).

After a takeover at 90% of 2 GB of random ids, the first run is stored within 0.9 s and the copy ends in 4.3 s, with the store in memory (`CopyBenchmark` among the tests).

## Compaction and retention

*Release 0.2.0.* With a generated store 20 ms away, on 8 cores of an idle machine (`scripts/rehearse FOLDER 3000000-68 4 base fold`, and `SweepBenchmark` among the tests, whose store is in memory).

| Step | Speed |
|---|---|
| A new base of 12.6 GB from an image and 68 layers, with 80 MB/s for each upload | 236 MB/s, which is 53 minutes for 750 GB, and 13 core-seconds a GB |
| `delete` of an hourly backup; `prune`. 49 groups of 330,000 keys | 0.3 s; 62 s |
| Two sweeps of 10 million keys, with no delay | 34 s, in a heap of 32 MB |

A [kept backup](../docs/retention.md#daily-weekly-and-monthly-backups) of 492 MB, in a sandbox of one shard with `--retain 20s` on a busy 32-core machine (one run): it was listed as kept 13 s after the floor
reached it, and took 222.5 MB, as its full backup had. `export` of it took 4.0 s, and `verify ID --store-only` 3.6 s.

*Release 0.1.0,* whose reader was slower. One thread with a heap of 288 MB and the directory server, on a busy 32-core machine. The log is 15 minutes at 3,750
writes a second, three quarters of them whole documents, with Zipf keys over 500,000 documents of 1 KB. That is 2.5 GB. Each fold
includes the 500 MB base, and its result is checked.

```sh
scripts/bench-fold 15 75      # minutes of log, and the percentage of whole documents
```

| Step | Speed |
|---|---|
| Fold from 450 unmerged slices | 260,000 to 300,000 operations/s in six folds |
| Compaction through all three tiers | 49 s, so about 3 minutes for an hour |
| Fold from the large layer | 617,000 and 647,000 operations/s |

## get, history, export and verify

*Release 0.1.0,* on an idle 8-core machine. The first table is the worst case of a week: 168 hourly layers on each of three shards and no newer image. Every store call takes an
extra 20 ms, and each of the 10 runs starts a new JVM and asks for a random id.

```sh
scripts/build && mvn test -Dtest=GetBenchmark -Druns=10 -Dcommands=get,history
```

| Shard key | 1 KB documents | Requests, mean | `get`, median | `get`, slowest | `history`, slowest |
|---|---|---|---|---|---|
| `_id` | 100,000 | 683 | 1.4 s | 1.8 s | 2.0 s |
| `_id` | 1,000,000 | 751 | 1.3 s | 1.5 s | 2.3 s |
| Another field | 100,000 | 1,163 | 1.7 s | 1.8 s | 2.1 s |
| Another field | 1,000,000 | 1,226 | 1.7 s | 1.8 s | 1.8 s |

A `get` read 1.5 to 12.1 MB. The next table is of a sandbox of two one-member shards with its local store, and 10 s of `lab load` after the backup. Medians of seven
runs, or of three for the last three columns:

| Seeded, then writes | `status` | `list` | `get` | `history` | `export` | `verify --store-only` | `verify` |
|---|---|---|---|---|---|---|---|
| 1 MB, 314,000 | 0.7 s | 0.6 s | 0.8 s | 0.8 s | 1.7 s | 1.9 s | 2.0 s |
| 2 GB, 135,000 | 0.7 s | 0.7 s | 0.8 s | 1.0 s | 3.9 s | 4.7 s | 10.3 s |

## changes, diff and find

*Release 0.2.0,* on a 32-core machine.
The first table is an hour of 48 shards at 180,000 writes a second, with the real decoder's summaries and the real compactor's layers. Every store call takes an extra 20 ms. The machine had no other work. Two rounds of five runs:

```sh
scripts/build && AWS_ACCESS_KEY_ID=cutline-test AWS_SECRET_ACCESS_KEY=cutline-test-secret AWS_REGION=us-east-1 mvn test -Dtest=ChangesBenchmark
```

| Command | Each round's median | Slowest | Requests |
|---|---|---|---|
| `changes` | 4.3 s, 3.5 s | 4.8 s | 4,295 |

The goal is 5 s. At a load average of 130 to 250 it took 11 s. The command takes about 30 processor-seconds, a good third of them in the JIT compiler. Summaries take 1.9 stored bytes a write.

The second is a sandbox of two one-member shards after `lab seed --size 600MB`, in which one update has zeroed a field of 300,000 documents.
Here other work kept the load average at 130 to 250, which stretches every time several-fold: a `find` by `_id` is little more than start-up. Medians of three runs:

| Command | Reads | Time | Processor-seconds |
|---|---|---|---|
| `find` by `_id` | One document | 2.9 s | 6 |
| `find` by another field | 600 MB | 7.3 s | 21 |
| The same by a regular expression, which the server judges | 600 MB | 9.4 s | 20 |
| `changes --bad` on that field | 300,000 updates and their documents | 8.9 s | 30 |
| `changes --bad` on another field | Only the updates | 4.7 s | 13 |
| `diff --field` | 300,000 updates and their documents | 12.3 s | 38 |

## The directory server and encryption

*Release 0.1.0.* On loopback and ext4, on a 32-core machine with a little other work, with reads served from the page cache and after a warm-up pass. Set `CUTLINE_KEY_FILE` for the last column.

```sh
mvn -q -DskipTests package
java -cp target/cutline.jar:target/test-classes cutline.store.StoreBenchmark s3://backups http://127.0.0.1:9000
```

| Call | Plain | Encrypted |
|---|---|---|
| PUT 1 KiB, synced | 2.2 ms median, 3.4 ms p99 | |
| GET 1 KiB | 0.44 ms | |
| GET of an 8 KiB range | 0.53 ms | 0.56 ms |
| LIST of the first key among 5,000 | 7.1 ms; it grows with the keys in that folder | |
| PUT 16 MiB, 1 / 8 at once | 374 / 1,960 MB/s | 375 / 1,270 MB/s |
| GET of 1 MiB ranges, 1 / 8 at once | 654 / 4,180 MB/s | 409 / 2,750 MB/s |

## A second store

`cutline copy` between two prefixes of one directory server on loopback, with no encryption. The store had one image of `lab seed --size 1GB` on two shards: 446 MB in 160 objects.
Median of three, as `time` gives it, on a 32-core machine that was overloaded by other work (load average 140), so the times are upper bounds. It has not been timed over a real network.

| Run | Seconds | Processor seconds |
|---|---|---|
| The first | 5.5 | 9.6 |
| With nothing new | 5.3 | 8.0 |

At this size, starting the JVM and reading both stores' records is nearly all of it.

## What an agent costs

*Release 0.1.0,* whose heap was 288 MB, on sandboxes of one or two shards on a busy 32-core machine. Memory is `VmRSS` and `VmHWM` in `/proc/PID/status`.

| What | Figure |
|---|---|
| An agent that holds no job | 115 MB |
| An agent that keeps an idle group's log | 141 to 148 MB |
| The peak in a 590 MB full backup, and 25 s later | 458 MB, 169 MB |
| The peak in a backup and a load, from 0.5 to 5 GB (on 8 cores) | 460 to 493 MB |
| One scrape of `/metrics`, median of 45 | 70 ms |
| Operations a second on the control table (`top`), idle and with all 9 agents scraped every 2.5 s | 9.7 and 8.8 |

*Release 0.2.0.* `scripts/test --only WrongFoldIT` runs agents whose fold mishandles `_id`, under 1,000 writes a second. On a busy 32-core machine the [self-check](../docs/self-check.md)
found two such writes after 16 and 94 s; a longer rest can add up to 5 minutes. In 5 minutes the checks took 7.6 s of a freshly started JVM, compiling included, and 0.4 s of the server: 2.7% of one core.

## From 3 to 48 shards

*Release 0.1.0.* Each of 144 members had a machine of 1 core, 1 GiB of cache and 200 MB of data. The config members had three machines of 4 cores, and the store, routers and load had eight.
The machines are unequal (one core hashed from 407 to 837 MB/s), and their network is tunnels that use their cores. The same machines were made into 16 clusters of 3 shards, four of 12 and
one of 48. The clusters were at rest, and those of one size ran side by side. Each had one backup to warm it.

| Shards | Full backup, s: median (range; runs) | Speed per shard | Load, s | Speed per shard |
|---|---|---|---|---|
| 3 | 6.5 (4.7 to 10.0; 48) | 100% | 30.6 (22.0 to 42.7; 32) | 100% |
| 12 | 8.4 (6.7 to 11.1; 12) | 77% | 36.0 (28.1 to 39.3; 8) | 85% |
| 48 | 8.0 (7.8 to 9.6; 3) | 81% | 47.5 (47.2 to 47.7; 2) | 64% |

Most of the loss is the wait for the slowest shard: in a load of 48, shards ended between 20 and 44 s. Against the slowest of the 16 small clusters, 48 shards kept 96% in a backup and 89% in a load.
What grows with the number of shards is a fixed cost, of about 0.4 s in a backup and 3 to 7 s in a load. [The journal](scaling-curve.md) takes it apart.

| With 48 shards | Seconds |
|---|---|
| From the command to all 49 workers of a backup started | 0.9 to 1.2, and 2.3 for agents' first |
| The same for a store's first backup, under uneven writes | 3.6, and 31 for a shard that was 30 s behind. A copy waits until a majority holds the start of its group's log |
| The same for a load | 2.3 |
| From the last shard's copy to the command's end | 0.5 to 1.0 |

*Release 0.2.1,* at c1720c4, with 48 shards of one member on one 32-core machine, three times: a full backup of 100 MB took 7.0 to 7.2 s, an hourly one 3.8 to 4.1, and a load to a second 11.8 to 12.7.

```sh
scripts/bench --size 100MB --shards 48 --members 1 --cache 256MiB --oplog 100MiB --run cutline --steps backup,hourly,restore-time
```

### Under writes

The lag is the age of the newest restorable second, counted from its start, over 55 to 244 samples. Writes go through
routers in batches of 100 to 500, at majority. An update changes two fields of a 1 KB document. **An insert is much cheaper:** about 120 bytes,
in ascending order, with no second index.

| Cluster | Writes a second | Lag: p50, p99 |
|---|---|---|
| 48 shards, as above | None | 1.6, 3.2 s |
| | 288,803 inserts | 1.5, 3.4 s |
| | 31,262 updates, all that the members could take | 2.4, 3.7 s |
| 48 shards on 48 machines of 4 cores | 668,148 inserts | 2.8, 3.6 s |
| | 86,534 updates, all that was reached with 100 MB a shard | 3.3, 4.9 s |
| | 52,470 updates, all that was reached with 500 MB a shard | 5.0, 8.3 s |
| One shard on three machines of 8 cores | 10,991 updates, all that was reached | 2.1, 3.2 s |
| | 99,943 inserts, the most that was asked | 2.0, 3.3 s |

The last five rows are of an earlier build, which did not yet [read the log from the primary](log-lag.md) when overloaded secondaries fell behind.
So 180,000 writes a second has been reached with inserts, and not with updates.

### 1,000 agents

`HeadroomIT`, in `scripts/test --soak`, ran 1,002 agents in 334 groups against a real config group of three, on one busy 32-core machine.
The control tables, leases and renewals were the real code. Jobs only reported progress, there was
no store, all groups probed the same three members, the agent's loop was a copy, and 30 agents shared each driver client.

| Figure | Measured |
|---|---|
| Idle | 0.69 commands/s for each agent, 2.9 more for replication, and 1.2 cores of the primary |
| Command to all 334 workers started | 1.9 s |
| Takeovers of 1,002 leases when the primary steps down, is killed, or is frozen | 0, 0 and 0 |

## From release 0.3.0 on

These are of release 0.3.0 and the builds just before and after it, up to the present release. Some name their commit.

### Up to 60 GB in one shard

A whole `restore --from` of a generated store into an empty cluster: one collection with three indexes, in a base and 68 layers, 20 ms away and without TLS.
Everything ran on one idle AMD EPYC machine of 32 cores, and **both the store and the files were in memory**. Every member's documents were then compared with the generator's.

```sh
scripts/bench-restore --size 14GB --members 3 --cores 8 --dir /dev/shm/bench
mount -t tmpfs -o huge=always,size=110g tmpfs DIR
scripts/bench-restore --size 60GB --members 1 --cores 32 --dir DIR    # --checkout times another version
```

| Members × cores | Commit | Sizes, GB | The smaller, s | The larger, s | Slope between them, MB/s | core-s/GB, the larger |
|---|---|---|---|---|---|---|
| 3 × 8, in `/dev/shm` | 06bbc7c9 | 2, 14 | 8.3, 7.9, 8.7 | 16.2, 16.9, 17.8 | 1,520, 1,330, 1,320 | 6.0 to 6.5 |
| 1 × 8, in `/dev/shm` | fd5cfcf6 | 2 | 7.4, 7.4, 7.5 | | | |
| 1 × 32 | 1dfb0edd | 20, 60 | 15.3, 15.4, 15.1 | 34.5, 34.2, 34.1 | 2,080, 2,130, 2,110 | 11.6 to 11.7 |
| 1 × 16, in `/dev/shm` | abf72fcd | 20, 60 | 25.6, 24.3 | 47.3, 50.4 | 1,840, 1,530 | 9.8, 10.4 |
| The same | 043c5a38 | 20, 60 | 44.3 | 80.1 | 1,120 | 13.0 |

The three members [shared one build](../docs/sharing.md), over loopback. On 8 cores the build starts after 2.1 to 3.0 s, and the command ends 1.6 to 2.6 s after it. At 1dfb0edd a build of 60 GB started after about 6 s.
Processor time is that of one member's agent and build, and bounds the build.
With the files on an ext4 disk, 21 GB took 25.9 s on 16 cores. [The journal](build-at-size.md#results) has the profile.

### Against MongoDB's tools

`scripts/bench --size 2GB --writes 1000`, with `--run cutline --steps files` and `--run tools --steps restore`, at 31118b15: two shards of three share 32 cores and a disk. The tools took turns, and every restore matched its source.

| Seconds | Cutline | mongodump, mongorestore |
|---|---|---|
| Full backup | 5.6, 5.7, 5.5 | 12.9, 13.2, 13.3 |
| Restore; Cutline's is by files | 11.5, 11.6, 11.4 | 22.7, 23.1, 23.6 |

### 3 and 48 shards of 2 GB

2 GB a shard with two secondary indexes, at commit e23eb8ac. Each member had a machine of two cores, and each group a directory server on another. There were no logins, TLS or shared download.
Their network is tunnels that use their cores. A rewind took back 20 s of 1,000 uneven updates a second on each shard.
Every member's `dbHash` matched after the third run of each restore.

| Seconds | 3 shards: median (range of 6) | 48 shards: each run | Speed kept |
|---|---|---|---|
| Full backup | 28.3 (24.9 to 35.1) | 36.8, 39.9, 45.8 | 71% |
| Restore by files | 29.6 (28.1 to 31.2) | 42.9, 42.0, 37.3 | 71% |
| Writes blocked in it | 1.4 (1.2 to 1.6) | 2.0, 1.4, 1.7 | |
| Rewind | 10.2 (8.0 to 13.7) | 15.2, 11.7, 11.8 | 87% |
| Writes blocked in it | 6.3 (4.5 to 8.1) | 9.3, 7.3, 6.7 | |

Most of the loss is [the wait for the slowest shard](the-curve-on-real-machines.md#what-is-left).
At commit ddec2303, files took 48 s, the same with a primary's machine lost, and 44 s with one disk at 15 MiB/s.

### The log in a backlog

At commit 83742577, an agent with 2 GB and 8 processors caught up with one member's backlog at these rates, in three runs on an idle machine. The store took 50 ms a request, and 80 MB/s on each upload.

| Writes | Thousands a second | MB/s of oplog |
|---|---|---|
| Batched inserts of 100 B | 407 to 437 | 76 to 81 |
| Batched inserts of 1 KB | 184 to 205 | 200 to 223 |
| Inserts of 100 KB | 1.9 to 2.4 | 190 to 241 |
| `updateMany` | 125 to 146 | 21 to 24 |

Eight clients can still insert faster than that, so the oplog must hold the difference for as long as an import lasts.

### 180,000 updates a second, with faults

48 such shards at commit 4b69d3ca, with four cores a member and `oplogBatchDelayMillis=40`. Uneven updates came through 48 routers, 25 to a statement.

| | Seconds | Updates a second |
|---|---|---|
| Full backup | 42.8 | 183,000 |
| Age of the newest restorable second | 1.9; at most 3.1 | 182,000 |
| Hourly backup, 40 s later | 4.0 | 180,000 |
| Full backup with `--max-rate 30MB`, which allows 70 s. A holder stalls for 40 s, another's machine is lost, and a shard is 30 s behind | 137 | 181,000 |
| Restore by files to a second just after it. A primary's machine is lost | 83; 4.8 blocked | 166,000 |

Peers resumed both copies within 9 s. All 96 million restored documents equalled a snapshot read, and no member had an initial sync. [The journal](a-day-at-full-load.md) has the method.

### 1,000 agents in a restore

`scripts/test --only HeadroomIT` on 32 cores: real leases and a real config group, with jobs that only report progress. No lease changed hands when its primary stepped down, died or froze.

| | Idle | In a backup | Building files |
|---|---|---|---|
| Commands a second from each agent | 0.69 | 0.84 | 2.87 |
| Cores of the config primary | 1.5 to 1.8 | 2.0 | 3.4 |

### Costly indexes

`scripts/bench-restore --size 5GB --cores 16 --check none --indexes KINDS`, with one member, and the store and files in memory. Every document was compared; the extra indexes were not.

| Extra indexes | Seconds | core-s/GB, without the server's |
|---|---|---|
| None | 10.4 | 14.5 |
| Collated | 11.7 | 17.6 |
| Text | 30.6 | 71.4 |
| Collated, point, `2d` and a subtree's wildcard, with `--erasure --store-limit 200` (5.5 GB) | 18.1 | 27.8 |
| The same with `--outage 20` | 38.6 | 26.7 |
| Those and text, polygon and `$**`, with `--outage 360` (6.5 GB) | 514.4, 515.0 | 121.0, 116.1 |

The first of those two runs [failed its check that the server built no index](index-kinds.md#every-kind-with-the-outage-again), which then counted MongoDB's own.

### A full backup

`scripts/bench-image`, with 10.5 GB in one member on 32 cores and all files in memory. A distant store takes 80 MB/s on each upload. Only runs of 1 GB were verified.

| Seconds | First chunk to last | Whole |
|---|---|---|
| Full backup, no delay | 10.4 | 12.2 |
| Full backup, 100 ms away | 10.8 | 23.5 |
| From the end of `restore --from` until the present is restorable, 20 ms away | 11.5 | 18.1 |

### A recent mistake

`RecentMistakeBenchmark` among the tests, with every process on the same 8 cores, a store with no delay, and a snapshot window of 1,800 s.

Shards have one member. Each figure is one run at ea76ddc4, beside up to two others on the same machine.

| Job | Seconds | At a tenth of the size |
|---|---|---|
| Rewind 1,150,000 documents, half of a shard | 66.6, under 46 blocked | 9.4, under 8 blocked |
| `undo --bad` of 10 writes among 10,000 good ones in 1 GB; its plan; `changes --bad` | 3.4; 1.6; 1.2 | 3.7; 1.9; 1.2 |
| An hourly backup after 10,000 array edits in an outage | 1.4 | 1.5 |
| Rewind one tenant among 20,000 collections on three shards | 3.6 | 4.0 |
| Rewind a few writes among them all | 16.2, under 6 blocked | 5.8, under 3 blocked |
| `verify` of them all | 17.5 | 3.4 |

[The server's processor time](rewind-from-snapshot.md#what-bounds-the-rewrite) is the largest part of a large rewind. At this rate 2,250,000 documents would take a computed 130 s.

### A standby

`scripts/bench-standby`, with both clusters and the store on one machine of 32 cores, which up to three runs shared. There are 300 collections, each sharded over every shard.

| `promote --latest` | Seconds |
|---|---|
| One shard of three members: 100 MB; 1 GB | 9.1; 8.5 |
| 12 shards, at commit 26ce6786 | 13.3 |
| 32 shards and 200,000 ranges | 44.3, and 13.8 more to read every collection once |

| 3,750 scattered writes a second | Lag: median, most | The primary's cores | The source's | Catching up, writes/s |
|---|---|---|---|---|
| 100 MB, 2 GB of cache, 20 s | 1.9 s, 3.0 s | 0.8 | 1.5 | 48,000 |
| 1 GB, otherwise the same | 2.1 s, 4.9 s | 1.7 | 2.9 | 11,000 |
| 2.6 GB in one collection, 256 MB of cache, direct I/O, while catching up on 8 s | | 2.4 | 3.6 | 6,200 |

Cores are computed from processor time for each write. [Reading and writing pages](standby-speed.md) bounds both servers.

### The two commits in turn

The slope of three members at 36c8f0ac was [about 1,070 MB/s](../docs/performance.md#one-shard), where 06bbc7c9 had reached 1,320 to 1,520 on another machine. So the two took turns on one machine and one store of 14 GB.
06bbc7c9 took 18.3 and 17.3 s, and 36c8f0ac took 17.6 and 17.8 s. The machines differ, and the commits do not.
