# 3 and 48 shards, with a machine for each member

## The question, written before any machine was borrowed
Since the last run on many machines, groups [go alone](groups-go-alone.md), a member [may be late](late-members.md), and the [hub and leader](hub-and-leader.md) do less.
One machine has shown the counts up to 12 shards. It cannot show times, as 147 servers, 147 agents and 144 builds would share its 32 cores.

1. With 2 GB a shard, do 48 shards keep 80% of the speed of three in a restore by files, a rewind and a backup? If not, which step loses it?
2. Are writes blocked for under 3 s in a restore by files?
3. Does a lost machine or a slow disk cost at most 10 s and a fifth, with no initial sync?

The smallest cluster that answers: two cores for each member and for each group's store, and four for each config member and for the router.
The last run put three members on each machine, so a backup's speed depended on where its holders happened to fall.

## Method
Commit ddec2303 and MongoDB 8.0.23, started by `scripts/fleet` with 2 GB of cache a member, and no logins, TLS or shared download. One cluster of 48 shards ran beside three of three shards.
Each shard had 2,000,000 documents of about 1 KB in one range, with two secondary indexes. nginx on each machine sent each group's requests to a directory server of its own.
The machines are virtual and unequal: the same inserts took a shard from 123 to 192 s. Their network is tunnels that use their cores. A stack sampler ran in the config group's agents.

Times are of whole commands, on a cluster at rest. A rewind took back 20 s of uneven updates, 1,000 a second on each shard. The block is timed in the config group's oplog.
Every member's `dbHash` and index names were compared with those at the restored time, after the third rewind, the third restore by files and each fault. All were equal.

## Results
| Seconds | 3 shards: median (range of 9) | 48 shards: each run | Speed kept | Against the slowest small cluster |
|---|---|---|---|---|
| Full backup | 28.8 (25.6 to 36.2) | 35.1, 34.4, 30.9 | 84% | 89% |
| Restore by files | 28.8 (25.7 to 32.4) | 47.7, 47.8, 46.7 | **60%** | 64% |
| Writes blocked in it | 1.3 (1.1 to 1.6) | 2.75, 2.90, **3.04** | | |
| Rewind | 10.1 (8.8 to 15.6) | 21.2, 19.5, 16.7 | **52%** | 55% |
| Writes blocked in it | 5.2 (4.7 to 7.9) | 11.1, 9.4, 8.0 | | |
| Hourly backup | 1.3 (1.2 to 2.2; of 3) | 2.7 | | |

| With 48 shards, one run each | Seconds | Blocked | Then |
|---|---|---|---|
| By files; a primary's machine goes silent 10 s in | 48.1 | 1.9 | It followed its group 42 s after it was started again |
| By files; a secondary's disk is held to 15 MiB/s | 44.3 | 2.2 | It was left behind, and followed once the limit was lifted |
| Hourly backup under 85,000 updates a second, all that the members took | 3.8 | | The updates had run for only 15 s |

No member had an initial sync. The config group logged at most 90 slow commands in a minute. In a restore by files its primary served 11 commands a second for each agent,
replication and MongoDB's own included. Commit 043c5a38 had kept 44%, 35% and 32% in a backup, by files and in a rewind, and a slow disk had cost it two minutes.
That was another layout with a third of the data, so part of each gain is the layout's.

## What bounds the misses
From the second run of each kind.

| By files | 3 shards | 48 | Why |
|---|---|---|---|
| The builds begin | 3.2 | 5.7 | The command's check, and the leader's |
| The median member is ready | 19.7 | 24.0 | |
| The last member is verified | 27.8 | 42.5 | **The slowest machines.** Nine in ten were verified at 32.4 s. None lagged its own peers by the 10 s after which it is left |
| From there to the end | 1 to 3 | 5.3 | Two waits for the logs of 0.35 s each, the server's rename of 1 s, and steps that each wait for the slowest of 48 |

| A rewind's steps | 3 shards | 48 | Why |
|---|---|---|---|
| The command, before its order | 1.8 | 5.6 | **It grows with the shards.** In an earlier run it made 1,450 store requests from a cold JVM: each shard's unmerged links, four views and a sample of each log |
| From the order to the block | 2.2 | 3.9 | The leader makes the same check |
| From the block to the first change | 0.6 | 2.2 | The leader reads every shard's catalog at each horizon |
| Rewriting and its proof | 5.0 | 6.3 | The slowest shard, and another horizon |

A backup loses only its slowest copy, and 1.3 to 2.5 s after the cut.

## What to try next
1. Let a log's newest link say when its catalog last changed. A reader of catalogs could then pass over the unmerged links, in the command, the check, each horizon and a backup's proof.
2. Give the command one view of the store, and sample only a few shards' logs.
3. Shorten the grace for a slow member when its peers' builds were short. That would leave more shards with no spare member, so it is a trade.

A first run of 48 shards, with 0.5 GB each, showed that a verified member was reported as down if its primary had not yet heard from it. That is mended. All runs together took 297 core-hours.
[A restore with 1,000 agents](hub-and-leader.md#a-restore-with-1000-agents) and [faults at 180,000 updates a second](a-day-at-full-load.md) were run later.

## A second run
### The question, written before any machine was borrowed
The command now leaves a large check to the leader, readers of catalogs pass over most of the log, and the leader's steps cost less. What do 48 shards keep now, and are writes blocked for under 3 s?
The first run blamed the slowest of 144 machines, but its small clusters had only 27. So after the 48 shards, the machines of the slowest, the middle and the fastest of their 16 triples become clusters of their own.

### What it showed
Commit e23eb8ac, by the same method. Only the slowest and the middle triple were run alone, to save machine time, and no fault was repeated. All hashes were equal after the third rewind and the third restore by files.

| Seconds | The slowest triple, alone | The middle one | 48 shards | Speed kept | Against the slower of the two | Kept in the first run |
|---|---|---|---|---|---|---|
| Full backup | 28.4, 27.0, 33.5 | 28.2, 24.9, 35.1 | 36.8, 39.9, 45.8 | **71%** | 71% | 84% |
| Restore by files | 29.5, 29.8, 29.0 | 31.2, 30.2, 28.1 | 42.9, 42.0, 37.3 | **71%** | 72% | 60% |
| Writes blocked in it | 1.35, 1.23, 1.17 | 1.61, 1.36, 1.46 | 2.05, 1.40, 1.68 | | | |
| Rewind | 8.3, 8.0, 10.0 | 13.7, 12.0, 10.5 | 15.2, 11.7, 11.8 | 87% | 102% | 52% |
| Writes blocked in it | 4.5, 4.6, 6.0 | 8.1, 7.4, 6.6 | 9.3, 7.3, 6.7 | | | |
| Hourly backup | 1.9 | 1.7 | 3.3 | | | |

The changes were timed only together. One runs the switch's last three searches side by side; the first run's samples put its gain at 0.2 s.

### What is left
From the second restore by files of each size.

| Seconds | 3 shards | 48 | 48, in the first run |
|---|---|---|---|
| The builds begin | 2.3 | 3.1 | 5.7 |
| The median member is verified | 22.7 | 23.9 | 27.0 |
| The last is | 26.4 | 38.7 | 42.5 |
| From there to the end | 3.4 | 3.3 | 5.3 |

So the steps that all shards share now cost under 1 s more for 48. The other 11 s are the slowest shard's own build. Nine members in ten were verified at 28.7 s.
Two of that shard's three were slow, so leaving one behind sooner would have gained 2 s. In the slowest backup 98% was copied after 30 s, and the cut and the end took 1 s.

**I had guessed that some machines are simply slow, and that was not borne out.** Alone, the slowest triple was as fast as the middle one, and each of the three restores waited for another triple.
The slowness passes, as that of a shared host would. Whether other tenants cause it or our own 144 builds was not found out. Nor was it shown that the backup's fall from 84% is only that.

Also seen:

- In a restore by files the config primary served 15 to 17 commands a second for each agent, replication included, against 11 in the first run. They were not told apart.
- `verify --time` of the 100 GB had not ended after 85 s, and was given up. The command's machine was the only busy one. It [cut far too many ranges](bugs/verify-time-cuts-too-many-ranges.md).

This run took 180 core-hours.
