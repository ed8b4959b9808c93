# The baseline

`7033054` is the first commit at which `scripts/bench` backs up, restores to a second and has the judge accept the result. It
restores by loading only; rewind came later. Later versions are measured against it:

```sh
CUTLINE_LAUNCHER=/checkout/of/7033054/bin/cutline scripts/bench --run cutline --steps backup,hourly,restore-time,restore
```

## Figures

One run, at a fifth of the reference job's size, **on a busy shared machine**: 32 cores, with a load average of 48 at the start
and 113 at the end. The tools ran in the order shown, so the later ones probably had the busier machine. Differences under about
2x mean little. PBM is 2.15.0, and mongodump and mongorestore ("tools") are 100.13.0.

```
scripts/bench --size 400MB --cache 512MiB --oplog 512MiB --pbm DIR \
  --steps backup,hourly,status,list,get,history,verify,restore-time,restore

reference: 400,000 shipments, 100,000 writes; 2 shards of 3, MongoDB 8.0.23, 512 MiB cache; 32 cores
cutline stored 178,015,881 bytes for 393,523,476 read.
                                     MB/s core-s/GB   core-s/GB   agent
tool    step           seconds  per shard      tool     MongoDB  RSS MB  result
cutline backup            6.13       32.1      72.9         9.1     472  ok
cutline hourly            1.49          -         -           -     470  ok
cutline status            1.25          -         -           -     637  ok
cutline list              1.25          -         -           -     637  ok
cutline get               1.85          -         -           -     637  ok
cutline history           1.74          -         -           -     637  ok
cutline verify            6.88       28.6      45.4         9.3     637  ok
cutline restore-time     12.08       16.3      81.3       149.3     647  ok
cutline restore           9.46       20.8      56.1       116.4     663  ok
tools   backup            2.46       80.0       3.5         5.9       -  ok
tools   restore           7.99       24.6       9.8       114.5       -  ok
pbm     backup           18.07       10.9       6.4         9.0     196  ok
pbm     restore          18.05       10.9      17.2       117.5     444  ok
pbm     restore-time    164.06        1.2     147.8      1719.1     486  ok
tools backup / cutline backup = 0.40
tools restore / cutline restore = 0.84
tools restore / cutline restore-time = 0.66
pbm backup / cutline backup = 2.95
pbm restore / cutline restore = 1.91
pbm restore-time / cutline restore-time = 13.58
```

## What they showed

| Goal | At the baseline |
|---|---|
| Restore to a second, 20x PBM | 13.6x. PBM replayed about 350 writes/s a shard, going by the gap between its two restores. |
| Restore with no log, 2x | 1.9x PBM, but 0.84x mongorestore. |
| Restore with the log, 1.25x mongorestore without it | 0.66x. |
| Full backup, 3x PBM and 2x mongodump | 2.95x and 0.40x. |
| An agent under 512 MB | Missed: 663 MB. It passed the limit between the hourly backup and the next step. |

- Fixed costs weigh heavily at this size. A 100 MB run of the same commit, without the start-up cache, took 5.2 s to back up,
  against 6.1 s for 400 MB. PBM took 7 s and 17 s in two runs on 40 MB, so its 18 s says little about its copying.
- The backup cost 73 core-seconds per GB in Cutline's own processes, against 3.5 for mongodump, which neither compresses nor
  uploads. The 100 MB run used more in total (47 core-seconds against 29), which points to JVMs warming up rather than work on
  each byte. It was not profiled.
- A load costs MongoDB the same whoever sends it: 115 to 118 core-seconds per GB for all three tools.

## Choices in the method

- **A fresh cluster for each tool**, rather than one for all. It costs two more seedings, but no tool inherits another's oplog,
  cache or idle agents. The writes are seeded, yet threads interleave differently, so each tool is judged against its own snapshot.
- **mongorestore gets 10 workers**, not its default of one, and collections that are already sharded. The default would
  flatter Cutline.
- **The peers write to local files**, while Cutline goes through HTTP and fsync to its directory server. That favours the peers.
- **Shipments are sharded by range on `_id`.** A hashed key would add a third secondary index to the reference job's two, so
  it is a shape of its own.
- **Every restore starts from a state other than its goal**, so one that did nothing fails the comparison.

The first PBM run failed because `pbm backup --wait` returns before PBM releases its lock. The benchmark now waits for that,
untimed.

## The benchmark's method

Each tool gets a fresh cluster with the same seeded data. Before each step all members catch up and write a checkpoint. A time is the wall time of the whole command.
The judge checks every restore, and `verify` each full backup at rest; a wrong result makes the exit status 1. `--json` gives the raw figures.

| Step | Times |
|---|---|
| `backup`, `hourly` | A full backup at rest; the next, after the writes. |
| `backup-again`, `backup-busy` | Only if asked for: a full backup by warm agents; one under 500 writes/s, with their latency. |
| `status`, `list`, `get`, `history`, `verify` | Those commands. |
| `rewind`, `restore-auto`, `rewind-log` | Undoing a bad update of 1% of the shipments; of 10%, by the route that `restore` chooses; all the writes. |
| `restore-time`, `files-time` | Restoring a second after the writes, by a load and by files. |
| `restore`, `files` | Restoring the full backup by a load, and by files into the emptied cluster. |

MB/s and core-seconds per GB are of the seeded BSON. The tool's processor time covers its commands, agents and store, and
MongoDB's covers every `mongod` and `mongos`, except that what a member uses in a step before it is restarted counts as the tool's. Agent RSS is the largest agent's peak so far.

| Tool | How it is run |
|---|---|
| `cutline` | Default settings with no schedule, through the directory server. |
| `tools` | `mongodump` through mongos to uncompressed local files. `mongorestore` with 10 workers a collection, after sharding the empty collections. |
| `pbm` | Percona Backup for MongoDB, from the folder given by `--pbm`: logical backups to a local folder. Default settings, but a log slice every 15 s. Stopping the balancer and mongos for its restore is not timed. |

### The example data

`lab seed` and `lab load` make these collections of `tollmere`, and their traffic.

| Collection | Layout | Share of requests |
|---|---|---|
| `shipments` | Ranged on `_id`; 1 KB each; two secondary indexes | 66%: Zipf updates and replacements, bookings, deletes |
| `scans` | Hashed on the shipment | 22%: inserts |
| `accounts`, `transfers` | Hashed on `_id`; unsharded | 10%: transactions that move money and keep a receipt |
| `depots` | Unsharded; a validator and a unique index | 2%: counters |
| `undelivered` | A view | |

| `--shape` | Differs from `reference` in |
|---|---|
| `hashed` | Shipments are sharded on a hash of `_id`. |
| `random-ids` | Their `_id`s are random UUIDs. |
| `one-huge` | They are unsharded, so one shard holds everything. |
| `many-small` | One collection of 20 documents for each MB of `--size`, so `2GB` is 2,000 collections. |
| `many-indexes` | 20 secondary indexes. |
| `big-documents` | 1 MB each. |
| `empty` | 100 shipments. |

### What the judge compares

- It compares every document's bytes by a 128-bit digest, the order of capped collections, options, indexes on every owning
  shard, views and shard keys. It names the differing documents in collections of up to 200,000.
- It leaves out `admin`, `config` and `local`, and so users, zones and chunk boundaries, and it leaves out collection UUIDs.
- An unsharded collection may lose a ban on migrations, which forbids nothing there. It may not gain one.
- It writes one no-op to each shard's oplog to learn the time.
- MongoDB serves a past time for five minutes by default, and not across a later drop or rename. Version 7.0 serves no past
  time of a capped collection.
