# Why more shards were slower

## Problem

From 3 to 12 to 48 shards, a full backup kept 87% and 40% of its speed per shard, and a load 70% and 49%. The goal is 85%. Those runs had
100 MB a shard and one directory server, and we had not told Cutline's costs from the test's.

## A store that grows

| Option | Result |
|---|---|
| A multi-node S3 server | Not tried. Its own limits would be the next thing to tell apart |
| Several endpoints in Cutline's client | Not built. It would be a product feature that only the lab needs |
| nginx on each host, hashing the group in the key | Chosen. No listing spans two groups, so nothing has to be merged, and its log counts requests |

The hash is uneven: the 49 groups fell on 16 servers as anything from 0 to 9 each.

## Counting requests

One-member shards on one busy machine, so the counts hold and the times do not. Every request during the command is counted.

| Shards | Load, before | After | Small rewind, before | After |
|---|---|---|---|---|
| 3 | 630, 740 | 500, 590 | 1,500 | 1,000 |
| 12 | 4,300, 3,400 | 1,600, 2,100 | 18,700 | 4,900 |
| 24 | 9,100 | 2,000, 2,500, 3,000 | 38,900 | 6,600 |

We knew that each holder read every group's catalog, to find the indexes common to all. We had not seen that a rewind does it again at each
horizon, nor that each holder waited for the log by reading every group's chains over and over. At 12 shards the agents' processor time
for a rewind went from 7.0 to 2.7 s a shard, which is what it is at 3.

| Option | Result |
|---|---|
| Each holder reads only the primary shards and each collection's first owner | Not built. With a database on each shard that is every group again |
| The leader stores the whole plan | Not built. It would hold some 300,000 chunks, and a part for each shard of each collection |
| The leader stores an outline without those, and holders read the chunks from the config group's image | Chosen |

An outline is one compressed row of the control table. It is a function of the store, so a holder that finds none works out the same
for itself. That covers a leader of the last release, and an outline over 8 MB. The price is that a rewind's shards start each survey after
the leader has read the catalogs, and no longer alongside it.

## A wrong guess

We expected staging and renaming through `mongos` to bend the load. In the router's log at 24 shards, sharding the three staging collections
took 0.2 s and renaming them 0.25 s, and the 24 zones were removed while the shards filled. So we left it alone. That was on loopback, which
hid [the round trips](#the-leaders-round-trips).

## The second measurement

With 500 MB a shard and a store for every three, the shares were 96% and 77% for a backup, and 99% and 78% for a load. We changed the data, the
store and the code together, so we cannot say how much each gave. The median shard ended at the same time in all three sizes. We saw three causes:

| Cause | Evidence | What we did |
|---|---|---|
| Closing the chains | The leader sealed and plugged 49 image chains before it reported a backup as done: 640 requests and 0.9 s | A holder gives up its unused slots with its last link. The cut to done went from 0.8–1.6 s to 0.5–0.6 s, on other machines |
| Two holders on one machine | In one backup the six last shards all shared theirs with another holder | Measured again with a machine for each member |
| The slowest of 48 | Clusters of 3 shards alone took from 43 to 65 s for a load | Measured again with the same machines in every size |

Rehearsing that showed a fourth. The log and the backup went to a group's two secondaries in either order, and an agent that has not copied before
needs 3 to 5 s more on one core. The log's holder now waits 0.2 s longer before it claims other work.

## The third: the same machines in every size

A small cluster on a few machines draws few lots, and 48 shards draw 48. So we cut one set of 144 machines into clusters of 3, of 48 and of 12, in
that order. The slowest of the 16 small clusters is what 48 shards would take if coordination cost nothing. The [earlier figures](earlier-figures.md#from-3-to-48-shards) have the tables.

| At 48 shards | Against the median cluster of 3 | Against the slowest |
|---|---|---|
| Backup | 81% | 96% |
| Load | 64% | 89% |

The load's first share is worse than the 78% before. With 200 MB a shard the fixed costs weigh more, and we suppose that one core has less slack than a
share of four. Backups of 12 shards were slower than those of 48, which can only be the machines changing over a quarter of an hour. So differences
of 15% between sizes are within this rig's noise.

Slowness stays with the machines: shards' load times at 3 and at 48 correlate at 0.70, and one shard was last in all four loads of 12 and 48, and among the last three
in both rounds of 3. One second of hashing on the holder's machine does not predict it (-0.1), so choosing holders by such a probe would not help.

| What grows, in seconds | 3 shards | 48 |
|---|---|---|
| Backup: command to all workers started | 0.9 to 1.1 | 0.9 to 1.2 |
| Backup: last copy to the end | 0.5 | 0.8 |
| Load: command to the median shard's first batch | 3.1, 3.5 | 5.4, 8.8 |
| Load: last fill to the end | 2.7 | 3.9 |

The leader went from its check to the fill in 1.8 s in one load of 48 and 5.2 s in the other, and we do not know why. We suspected the fill's wait for the log,
but it touched 5 of 96 shard fills there, and none of the slowest seven in either load.

| Option against the slowest shard | Verdict |
|---|---|
| Both secondaries copy a shard | Not built. It ends the rule of one fenced worker for a group, and speeds up 3 shards as much as 48 |
| Move ranges off a slow shard in a load | Not built. The cluster would not come back as it was, and the balancer would move them again |
| Measure with more data, so that fixed costs vanish | It would flatter the share and leave the wait for the slowest as it is |

## The leader's round trips

We logged every command of the leader in 20 loads of 48 one-member shards, each on a machine of one core, with 20 MB a shard. Four things grew
with the number of shards and had no need to.

| In one load | Before | After | Change |
|---|---|---|---|
| `listDatabases` through a router, which asks one shard after another. Nine calls, seven with writes blocked | 1.3 to 3.8 s | None | The names come from `config.databases` |
| 48 `addShardToZone`, then 48 `removeShardFromZone` beside the fill | 0.07 to 0.22 s, and 0.7 to 1.1 s | 0.02 s each | One update of `config.shards` for each |
| The check's store requests, for a time that the layers cover | 429 to 521 | 303 | Unmerged links are read only for a later time |
| Checking the login on each shard | Before the store was read | Beside it | |

The router refuses to empty a zone that has ranges, and the direct update has no such guard. A stale leader's late removal could then have failed
the next staging of a rewind. So zones are now named for their staging task, and only a task that has been given out loses them.

The whole gained less clearly than its parts. We alternated the leader's build three times, restarting its agent before each load, and timed it from its
first command to the lifting of the block: 16.5, 16.4 and 14.8 s before, and 16.2, 12.2 and 14.0 s after. The 12.2 s had another leader, and the renames,
which we did not touch, took from 1.1 to 2.4 s. Two more loads, with no restart, took 10.2 and 10.3 s. Each of the 20 was compared with a snapshot, but we
lost all the results except six, which were equal. The last four loads are among those.

On one 32-core machine with 24 one-member shards and 240 MB, alternated three times, every answer was right and no gain stands out from the noise:

| Seconds | Before | After |
|---|---|---|
| Load | 5.6 (5.3 to 5.8) | 5.6 (5.5 to 5.8) |
| Load to a second | 8.4 (6.7 to 8.4) | 6.6 (6.5 to 6.9) |
| Rewind | 7.3 (6.8 to 7.5) | 6.4 (6.3 to 6.5) |
| Backup, whose code is the same | 4.2 (3.7 to 4.4) | 3.8 (3.7 to 4.0) |

We had guessed that the zones explained the slow staging above. Adding them never took more than 0.22 s here, so it remains unexplained.

What is left of the fixed cost is MongoDB's own `shardCollection` (0.7 to 2.1 s) and renames, and the check. In the two checks whose requests we read, the slowest
took 54 ms. Yet the check took 1.3 s in an agent that had run it before and 1.7 to 2.8 s in a fresh one. So we take its cost to be Java's warming up.

| Option for the check | Verdict |
|---|---|
| The command skips its own with `--yes --method load` | Not built. A mistyped name would take the lock and be recorded as a restore, and the default route needs the check for its forecast |
| The command hands its outline to the leader | Not built. The leader must still read every group's chains after pinning, which is two thirds of the requests |
| Show the leader in `status` before its check | It would meet the goal of 2 s and end no restore sooner |
