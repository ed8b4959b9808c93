# 48 shards at 180,000 updates a second, with faults

## The question, written before any machine was borrowed
The faults that Cutline is built for have been tried one at a time, on small or quiet clusters. Members of two cores [took only 85,000 updates a second](the-curve-on-real-machines.md).
One machine cannot do better: 3,750 updates a second keep about 12 cores of a shard's three members busy.

1. Does the log keep up with 180,000 updates a second on 48 shards of three?
2. Under that load, does one backup outlast a holder that stalls for 40 s, a lost machine and a shard that is 30 s behind? Do the successors resume, and is the stale holder refused?
3. Does a restore by files to a second of that load, which loses a machine too, equal a snapshot read at that second?

The smallest cluster that answers: four cores for each of 147 members, and two for each shard's router, client and store. Three such shards try the scripts first.

## Getting the load
| On three shards, with four cores a member | Updates a second on a shard |
|---|---|
| Batches of 250 statements, each for one `_id` | 2,800 to 4,000 of 3,800 asked |
| Batches of 10 statements, each for 25 | 3,300 to 3,900 of 3,800, in part during a backup |
| The same, with `oplogBatchDelayMillis=40` | 4,200 to 4,500 of 4,500 |

I first blamed the statements. But the primaries stayed nine tenths busy, until the secondaries applied and acknowledged more entries at a time. The oplog has one entry for each document in all three.

## Method
Commit 4b69d3ca and MongoDB 8.0.23, with the data and stores of [the curve](the-curve-on-real-machines.md#method), 7 GB of cache and the last row's load. It ran once, for six minutes under load.
Each shard's client asked its own router for 3,800 updates a second at majority, and a key's share fell with its rank. Rates are of what was acknowledged.

- **The lagging shard's** secondaries were delayed by 30 s, and its majority point was 30 to 31 s old. Its client asked for `w: 1`, and flow control was off meanwhile, so that its load went on.
- **The stall** was `SIGSTOP` for the agent that was copying a second shard, 27 s into the backup.
- **The lost machine** was copying a third. It was cut off 3 s later, its programs were killed, and it came back after the backup.
- **The restore** went to the end of the tenth second after that backup's cut, when the shard still lagged and the machine was still away. The clients went on until its switch.
  After 15 s a primary's machine was lost, whose agent held that shard's part. The updates named the collection's UUID, so none could reach the restored one.

## Results
| | Seconds | Updates a second meanwhile |
|---|---|---|
| First backup, of 100.8 GB | 42.8 | 183,000 |
| Age of the newest restorable second, of 82 samples | 1.9 at the median, 3.1 at most | 182,000 |
| Hourly backup, 40 s later | 4.0 | 180,000 |
| Full backup at 30 MB/s a shard, with the three faults | 137 | 181,000 |
| Restore by files, with a machine lost | 83, and 4.8 blocked | 166,000 |

**All 96,000,000 restored documents were equal, byte for byte, to a snapshot read through the routers.** Each shard's three members had the same `dbHash` and indexes.
The lost primary followed its group 51 s after it was started again. No member had an initial sync.

Peers took over 8 s after the stall and 9 s after the loss, and went on from 752 and 877 MB of 2,100. The stalled holder found on waking that its lease had passed on, and stopped.
So this run does not show the store refusing a write of its. The rate alone allows 70 s. The rest is the lagging shard's: its copy counted only once a majority held what it had read, and the cut waited 31 s more for its log.
In the first backup four holders gave their copies to peers, as their own members had fallen 3 to 4 s behind.

## What the restore waited for
| Seconds from the command | Half of the members | Nine in ten | The last |
|---|---|---|---|
| Files built | 21 | 26 | 41 |
| Restarted and verified | 37 | 49 | 74 |

- **Restarts.** A group's members stop in turn, and a busy server first ends its checkpoints. The slowest took 19 s to stop, against under 1 s at rest. The shard that had lost its primary was done at 50 s.
- **The block** was 4.8 s, of which MongoDB's rename took 1.7. The plan had said 40 s and 3 s.
- 47 clients each had a batch or two fail when their primary was restarted, and the longest pause was five whole seconds. The lost primary's client had no time limit, and hung until the end.
- The config primary served 10 commands a second for each agent, replication and MongoDB's own included.

The check of a member's format needs a checkpoint too, and progress asked whether a member that was only busy was under `fsyncLock`. It now names both causes.
[Mended later](bugs/first-bytes-set-the-pace.md): in the rehearsal, a build that yielded to clients before its first bytes made progress say "32m left" 50 s before the end.

The rehearsal took 14 core-hours and the run 197, 75 of which went on starting the machines and copying the programs.
