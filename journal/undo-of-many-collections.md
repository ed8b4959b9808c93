# One undo for many collections

**Problem.** A tenant's deletes in 247 collections took an undo each, at 6 to 8 s, and each also removed the tenant's good inserts.

| Option | Outcome |
|---|---|
| One undo after another under a common id | Rejected. Each waits three times for the log and closes a fence on every shard, and a transaction across two collections would count as split in both |
| One fence and one set of receipts; each shard's worker goes through its collections in key order | Chosen. Keys begin with the collection, so one saved position still serves a successor |

A worker takes a new horizon every 15 s, since each collection reads the oplogs from there.

`TenantUndoIT` with `-Dcollections=250` has 20 documents in each, on two shards of one. These are single runs at a load average of 70 or more on 32 cores, without the optimising compiler.

| Step | The plan | The undo |
|---|---|---|
| First version | 31 s | Did not end: the leader struck a finished shard off its list once for each look, and it was listed 250 times |
| One reading of the log's catalogs for all collections | 25 s | 55 s |
| One search for a router, where each filter had made its own | 21 s | 30 s |

The catalogs were the wrong first guess; a profile found the router. Small collections have since been planned four at a time, which is not timed.

**`--deletes`** puts a document back as it was just before its last matching delete, so good updates in the span stay. What an undo or a restore removed stays away.

**A time series** was first left out, on the wrong guess that no transaction can write one. Its buckets can be, so a bucket is undone like a document that cannot be divided.
Unpacking measurements would have needed the server's column format. Instead `--where` is judged on the `metaField` alone, which is exact unless it reads one of the bucket's columns. Such a bucket is listed.
Changed meta values, partial deletes, a reversal and appends during the undo were tried on MongoDB 7.0, 8.0 and 8.3, sharded and not. A viewless series was not.

**A newer collection** is read from its creation, unless it was renamed into place, as it may then have been damaged under its old name.

**Timed** with `TenantBenchmark 250 20 2 3` on 8 cores, beside other benchmarks: the undo took 26.9, 19.6 and 18.1 s, against a goal of 30. A plan beforehand adds 8.8, 7.2 and 5.9 s. Each result equalled the snapshot from before the deletes.
