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
took 0.2 s and renaming them 0.25 s, and the 24 zones were removed while the shards filled. We changed none of it.

## What is left

With 500 MB a shard and a store for every three, the shares are 96% and 77% for a backup, and 99% and 78% for a load. We changed the data, the
store and the code together, so we cannot say how much each gave. The median shard ends at the same time in all three sizes. The rest is:

- **The slowest of 48.** In one load shards ended between 31 and 57 s. Clusters of 3 shards alone took from 43 to 65 s.
- **Two holders on one machine.** Each machine has members of three shards, and holders are chosen without regard to that. In one backup the
  six last shards all shared their machine with another holder. One member to a machine would not show this.
- **Closing the chains.** The leader seals and plugs 49 image chains before it reports a backup as done, which is about 640 requests and
  0.9 s. Each took 5 ms, so the limit seems to be the leader's own processor. A finished holder could give up its reserved slots instead.
  We left the fence alone for a cost that does not grow with the data.
