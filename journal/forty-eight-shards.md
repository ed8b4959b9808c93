# What 48 shards showed

The runs and their machines are among the [earlier figures](earlier-figures.md#from-3-to-48-shards). We had the machines three times, for about 40 minutes each time, so most figures are
single runs. [The speed curve](scaling-curve.md) has a page of its own.

## Fixed

**The directory server ran out of heap** in the second 48-shard load, having survived the first. A histogram after restarting it showed
4,269 connections and 393 MB of `char[]`: Jetty gives each connection a header cache of 100 KB. We turned the cache off, and the next load
passed in the same 512 MB. We noticed only after 11 minutes, which made an unplanned test. Holders gave up and claimed again throughout
(one lease reached token 95), and the restore then ended with the right data.

**The judge lost its cursor** when the URI named two routers, as it sends `getMore` by hand. It now keeps to one.

**A store's first backup started late**, at 4.6 to 6.1 s against 1.5 to 2.6 s. Each group added itself to the ledger by compare-and-set, so
49 of them took 49 rounds. `init` could register them all, but only a group's own members know its id, and the command may not reach them.
Instead a log holder that finds itself missing adds every shard that holds a log lease. With 12 shards the ledger had 6 versions after
the first backup instead of 15, and 48 shards started in 2.1 s.

**The leader was replaced 7 to 8 s after it gave up** when the config primary died. Its release failed too, so its peers waited for the lease to
expire and sat out the grace. An agent now frees a lease that it left behind as soon as it can read the tables again. We kept the
restart itself, since it takes the same path as every other failure. One run took 0.7 s, but its release may simply have got through,
so it does not prove the fix.

**`verify` took groups and parts one after another**, and paid each round trip in turn. It now overlaps them. On one busy machine that
changed nothing. With 48 shards, 4.8 GB and 20 ms of delay it took 75 s; 0.1.0 had not ended when we stopped it at 138 s.

**The idle load only looked too high.** We had counted 1.44 commands a second for each agent without telling senders apart. By the
application name in the primary's log, agents send 0.95: 0.40 writes, 0.28 reads, 0.20 for the driver's monitoring and 0.07 for the
doorbell. The rest is `mongod` and `mongos` themselves. We changed nothing.

**The restorable time trailed by 8.3 s at p99 when updates overloaded the members.** We first suspected compaction, but a run just after two loads gave
4.1 s. The cause was [secondaries that acknowledge before they apply](log-lag.md). With that fixed, 48 overloaded shards gave 3.7 s, on smaller
machines and with less data than the run that missed. Log uploads, which now all fall at the same moment, took 4 ms at the median and 9 ms at p99.

## Found and not fixed

**A shard 30 s behind delays the cut by 75 to 89 s** when transactions cross it. A prepared transaction holds back every shard in it.
Its prepare, its decision and its commit entry can each wait for the laggard's majority. Until the decision nobody knows whether it
commits before the cut. Reading decisions from the coordinator's log could save the last of the three waits, at the price of one
group's log depending on another's. We did not build that.

**A lagging shard's worker starts late**, at 31 s for a lag of 30 s. We did not look into whether it could start sooner.

**A store that is down for 6 s costs each of its groups up to nine takeovers.** A holder gives up after its retries and a peer tries, since the fault may be
one host's. Copies went on from their last chunk 2 to 3 s after the store was started.

**A load starts in 2.3 s.** The command reads every catalog so that it can refuse at once, and the leader does so again once the
time is pinned. Without the first reading the shards would start in about half the time, but a mistyped name would take the lock and leave a failed
restore behind. We kept it.

**A blackout.** On 12 shards, a backup during which every member, agent and the store lost power at once finished, and its restore was equal.

**`bytesRead` can fall short after a crash.** A backup whose every agent lost power reported 1.145 GB read of 1.181 GB. The count is saved
with the lease every 2 s, and chunks are committed apart from it. To rule out lost data we loaded that backup and compared it with a load
of an earlier time after the last write, which used the previous image and the log. They were equal. A successor now raises the count to what
the chain holds. What a crashed holder read and never committed is recorded nowhere, so the bytes read twice remain a lower bound.

## Mistakes

- We upgraded the agents between a faulted backup and its restore, across a change of the unreleased stored format. The new build refused
  the store by name, and the backup and its faults had to be run again.
- We expected batched updates by `_id` to reach 7,500 a second on a shard. Four cores with three members on them gave about 3,000, also with
  three generators and no retryable writes. The cost is MongoDB's: on a busy machine 7,500 a second took 3.4 cores of the primary and 2.9 of
  each secondary, and at most 0.1 of an agent. Members with 8 cores each reached it.
- A stale variable in our script set several drivers on one cluster, so backups ran during seeding and digests were taken at the wrong
  times. Some differed, which that would explain. We threw that round away and ran it again with one driver each, and every digest that was taken matched.
- A plan's ports ran over one that the hosts already used, so one member did not start, and `wire` waited three minutes for it with every machine idle.
