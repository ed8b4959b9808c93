# What 48 shards showed

The runs and their machines are in `docs/sizing.md`. The machines were ours for about 40 minutes, so most figures are single runs, and
the builds changed between the first three full backups and the rest.

## Fixed

**The directory server ran out of heap** in the second 48-shard load, having survived the first. A histogram after restarting it showed
4,269 connections and 393 MB of `char[]`: Jetty gives each connection a header cache of 100 KB. We turned the cache off, and the next load
passed in the same 512 MB. We noticed only after 11 minutes, which made an unplanned test. Holders gave up and claimed again throughout
(one lease reached token 95), and the restore then ended with the right data.

**The judge lost its cursor** when the URI named two routers, as it sends `getMore` by hand. It now keeps to one.

## Found and not fixed

**Every restore holder reads every group.** It works out the plan for itself, and that needs each shard's catalog to find the indexes
common to all. Each holder makes up to 64 requests at a time, which would explain those connections. Requests grow with the square of the shards.
We read this in the code and did not count them. The leader could store the plan once instead. At 750 GB a shard the cost should be small beside
the fill, but it is paid by a small rewind too.

**Per-shard speed falls.** From 3 to 48 shards a full backup went from 3.4 to 8.6 s and a load from 13.8 to 28.0 s. One store took all
the traffic, about 400 MB/s at 48 shards, and we had no larger one to tell its limit from Cutline's. That does not explain the load's fall
to 70% at 12 shards, for which we have no measured cause.

**A store's first backup starts late**, at 4.6 to 6.1 s against 1.5 to 2.6 s. Each group adds itself to the ledger by compare-and-set, so
49 of them take 49 rounds, about 3 s. It happens once for each store.

**A shard 30 s behind delays the cut by 75 to 89 s** when transactions cross it. A prepared transaction holds back every shard in it,
and its prepare and its decision each wait for the laggard's majority.

**The leader restarts when the config primary dies.** Its call fails, it releases its lease, and a successor was at work 7 to 8 s later.

**`bytesRead` can fall short after a crash.** A backup whose every agent lost power reported 1.145 GB read of 1.181 GB. The count is saved
with the lease every 2 s, and chunks are committed apart from it. To rule out lost data we loaded that backup and compared it with a load
of an earlier time after the last write, which used the previous image and the log. They were equal.

**The restorable time trailed by 9.2 s at p99** during an `updateMany` on 12 shards. It came just after three loads, so compaction was
probably busy, and a `verify` may still have been running. That `verify`, of 1.2 GB with 20 ms of added delay, had not ended after 50 s, and
we never saw its result.

## Mistakes

- We upgraded the agents between a faulted backup and its restore, across a change of the unreleased stored format. The new build refused
  the store by name, and the backup and its faults had to be run again.
- We expected batched updates by `_id` to reach 7,500 a second on a shard. Four cores with three members on them gave about 3,000, also with
  three generators and no retryable writes. We did not find out why.
