# Stopping a busy member

## Problem

Under 3,800 updates a second for each shard, [a member took up to 19 s to stop](a-day-at-full-load.md#what-the-restore-waited-for), and a group's members stop in turn. A whole restore discards what those checkpoints write.
The goal was 15 s for all three restarts. **It was not reached, and the product is unchanged.**

## Reproducing it

A secondary of MongoDB 8.0.23 followed 1,100 to 1,500 scattered updates a second of 500,000 documents of 1 KB, with a cache of 3 GB. The machine had a load of 100 to 220 on 32 cores, and its disk was not the bound.
With 160 to 240 MB dirty, a stop took 5 to 10 s. The server's own figures put nearly all of that in one checkpoint:

| Before the `shutdown` | Waiting for the running checkpoint, s | The last checkpoint, s |
|---|---|---|
| Nothing | 0 | 9.4 |
| An `fsync` that has just begun, as after the tripwire | 4.3, 6.1 | 0.5, 1.5 |
| An `fsync` that is awaited | 2.8, while it still serves | 2.2 |

So the tripwire's checkpoint adds little. The dirty pages are written once, by whichever checkpoint comes first, at about 85 MB for each core-s. Each scattered update dirties a whole page, so the cache is dirty again within seconds.

## Options

Three secondaries followed one primary, each with one of the options, and all were stopped at the same moment. They swapped options in each round. The load was over 200, so the processor times are the figures to trust.

| About 1,000 updates a second, four rounds | Dirty at the stop, MB | The stop, core-s | The stop, s | The 10 s before it, core-s |
|---|---|---|---|---|
| As today | 98, 166, 164, 180 | 1.4, 2.0, 2.0, 2.3 | 2.5, 2.8, 2.4, 2.9 | 6.9 to 8.1 |
| One checkpoint after another while it waits for its turn | 129, 87, 41, 158 | 2.3, 1.9, 0.7, 2.2 | 3.0, 2.5, 1.5, 3.0 | 8.1 to 8.9 |
| `eviction_dirty_target` of 10 MB while it waits | 48, 29, 33, 61 | 1.6, 0.8, 1.2, 1.3 | 2.0, 1.7, 1.5, 2.0 | 10.7 to 13.0 |

| About 450 a second, 15 s after a checkpoint, three rounds | Stop and start, core-s | Stop and start, s |
|---|---|---|
| As today | 2.3, 2.6, 2.8 | 6.6, 7.4, 10.1 |
| `SIGKILL`, which writes nothing | 3.0, 7.0, 2.3 | 5.2, 9.7, 4.9 |
| The low target | 2.0, 1.1, 2.0 | 5.8, 2.8, 6.3 |

- **Repeated checkpoints** gain nothing on average. I had expected them to converge on a short one. The stop then meets one that is half done, and still has to write what was dirtied since it began.
- **Killing the server** saves the checkpoint and pays for replaying the same writes on a cold cache. It used no less processor time. An unclean stop can also leave wrong counts in the collections that stay, and an agent may have no right to signal its server.
- **The low target** takes a third to a half off the stop, and spends several times as much beforehand, on a member that is serving clients. The slow stops were seen on busy machines, where that would make things worse.
  It also needs `setParameter`, which the agents do not use today, and a way to put the operator's value back after a cancelled restore.

## What stands in the way

The time goes to the clients' writes, and only stopping those removes it. A whole restore could block writes once every group has its files, and restart idle members in about a second each.
That lengthens the block by the restarts, and has the groups wait for each other again. It was not built. The low target may pay on machines with idle cores and a large cache, which was not measured.
