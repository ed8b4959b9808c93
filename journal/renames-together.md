# Renames together

## The problem

A restore of 500 sharded collections blocked writes for 24 s into an empty cluster and for 30 s over existing ones, and an earlier run on a busier disk took 63 s. The goal was 10 s.
Nearly all of it was the server's `renameCollection`. Its coordinator takes every shard through a dozen rounds, each with a wait for a majority, and has each store the ranges twice.

All figures are single runs with two one-member shards, on 32 shared cores at a load average of 100 to 300. So compare only within a table.

## The options

A script renamed 64 or 128 empty collections, with no Cutline. These are milliseconds for each, on MongoDB 8.0.

| Way | In memory | On disk | Verdict |
|---|---|---|---|
| The server's rename, 16 at once | 35 | 45; 7.0 took 57 and 8.3 took 45 | As it was |
| The same, 128 at once | 44 | | It gains nothing. The home shard spends 90 to 110 core-ms on each |
| Write `config.collections`, teach each shard, and rename there | | 26 | Teaching is 19 of those |
| The same, once the shard has forgotten whose ranges it stores | | 10 | **Chosen**, for a name that exists |
| The same, with the shard's table of ranges created beforehand | | 8 | **Chosen**, for a new name. Creating that table takes 24, outside the block |

My first guess was that the coordinator's waits were the cost, so that doing without it would gain tenfold. It gained less than half.
A shard that learns of another collection under a name drops its table of that name's ranges and creates a new one, and the server creates one table at a time.

These were not built:

- Creating the collections under their final names in an empty cluster. Writes would have to be blocked for the whole restore, and it does nothing for a cluster with data.
- Renaming the shard's table of staging's ranges along with the collection. Nothing fences that against the server's own task that writes the table, and a mixed table would give documents the wrong owner.
- Leaving the shards to learn at their next request. A shard serves a stale router that believes what it believes, so that router would write to the wrong shard after the restore.

## The steps

`ShardedRenames` takes them, for all collections at once.

| Step | Its fence | If the leader dies after it |
|---|---|---|
| Freeze the outgoing collections with `allowMigrations: false`, and end their migrations | A transaction that needs staging's entry | A successor goes on. After a failure, whoever tidies up thaws them |
| Put a [bar](#keeping-moveprimary-out) on every shard, and wait for a `movePrimary` that is running | A bar is created under a name of its own, and renamed only if the leader still leads. `applyOps` would need a login that may do anything | Whoever tidies up drops the bars, but not while a rename is unfinished |
| Give staging's entries the new names, with a new epoch and a mark | The same. Whoever tidies up first writes to staging's entries, which fails while that transaction is open | The mark names both collections, so any agent can finish. That is done before any staging is dropped |
| Teach the shards that know the name, and wait until they have stored it, which makes their secondaries forget | It only reads | It is repeated, as it is after any election |
| Rename on each shard, and once every owner has the new collection, drop the old one on the other shards | UUIDs | The same |
| Delete the old ranges and remove the mark, where every shard has followed | UUIDs, and the mark | |
| Prove that the config group and every shard have each collection under its name | | A difference fails the restore as dirty |

The frozen plan says which collections go this way. If one leader went this way and a stale one asked the coordinator, that would take a half-renamed collection for an unsharded one.

## What a real server corrected

I had no first step. The new entry forbade migrations, and I expected teaching to abort a running one, as it does for the coordinator.
But a migration whose commit had just failed found another UUID under the name, and deleted its record without telling the recipient. That then refused the name's reads and writes until the test ended.
So migrations are now ended under the old entry. A donor's operation is waited for as well as its record, since it asks whether it may migrate before it records anything.

## Keeping `movePrimary` out

A move passes the write block. It copies every collection of the old home that the config group does not list, and then drops it there.
From the decision until the home has renamed, the home's staging parts are such collections. So a move [took them away](bugs/move-amid-renames-together.md).

| Option | Verdict |
|---|---|
| Keep staging's entry beside the new one until the shards have followed | Two entries would share one UUID, and so one set of ranges. Dropping staging would delete the restored collection's |
| Rename on the shards first | A new name is then the one that is not listed |
| Rename on the home first | The other shards' parts turn a move away only if its recipient has one |
| Mark every shard as draining, which no move may go to | The balancer would empty them |
| Give every shard an empty, unlisted collection of one name in each database | **Chosen.** A move first checks that its recipient has none of what it would copy, and fails before it has changed anything |

The bars are created before the write block, and dropped after it. Under the block they are only listed.
A shard that is added after that has none. Should a move go there within those seconds, the restore fails as dirty and each shard keeps its old part.

## Result

`restore --from --method files`, with 500 hashed collections of 50 documents. Each restore was exact by `dbHash`, and `checkMetadataConsistency` found nothing.

| After | Blocked, into an empty cluster | Blocked, over existing ones |
|---|---|---|
| As it was | 24 s | 30 s |
| Renames together, and one write for all balancer settings | 10 s and 15 s | 7 s |
| Freezing; the home's tables are created before the block; the search for lost settings reads the entries once, which had taken 2.2 s | 8 s | 11 s, at a load average of 300, with the whole restore twice as slow |

In the first pair of runs into an empty cluster, the config server's processor time fell from 63 to 30 s and the shards' from 197 to 122.
Creating the 500 staging collections still takes about 30 s, beside the builds. That is the server's `shardCollection`. Only a login that may do anything could create them on each shard with one UUID.

Unsharded collections were already renamed on their shard, but each first asked the config group four questions. From 32 on, those are asked once, and so is each shard's majority.

## Tables that a shard lacks

The figures above for existing collections were of ones that routers had just used. After a restore, a shard that is not the home has no table of ranges for a name until a router asks it.
A second restore then created 500 such tables under the block. That shard took over 50 s to be taught, where the home took 21, at a load average of 200.
Now each shard that will be taught gets its missing tables before the block. In the same change, the config group's transactions came to run four at a time, and the first three steps side by side. Those two were not timed by themselves.

Teaching is still over half of the block. The home's log showed six refreshes under way at any moment, however many were asked for, and each reads the config group and writes the shard's own tables.

## What it costs

- A change stream sees a rename from each shard, where the coordinator hides all but one.
- The role needs six more privileges. With older roles, the server renames as before.
- A client's `movePrimary` of those databases fails for some seconds, with a message about an orphaned collection.
- It writes tables that MongoDB documents as internal. `RenamesTogetherIT` takes `-Dmongodb=VERSION`, and should be run on each new release of the server. It passed on 7.0 and 8.0. On 8.3, with a config shard, only its test of stale routers was run, and passed.
