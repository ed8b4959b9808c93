# A random mix of everything

## The problem
Each feature had a test of its own, on data made for it. A restore goes wrong where two meet: an odd index on a collection that is then
renamed, written to and rewound. Nobody can list those pairs, so `RandomMixIT` draws them.

## The design
Three writers, a migration loop, the balancer, TTL and back-to-back backups run while one thread plays a shuffled deck of about 65 DDL
cards, each on a random collection of a kind that it suits. The judge takes snapshots at random times. Each is then restored by rewind and
by load, some also into a cluster of another shape, and compared with the snapshot and by `checkMetadataConsistency`.

| Choice | Why |
|---|---|
| A deck, not independent draws | A run has time for about 65 DDL commands. Independent draws would leave out a third of the kinds. |
| Refusals are tolerated but counted | Many random commands are illegal. The run fails unless every kind of write and two thirds of the cards were accepted. |
| The judge looks only between cards | A router refuses a snapshot from before a drop or rename. Writes and migrations go on meanwhile. T is zero to two ticks before a writer's acknowledgement, which is where two shards' commit entries lie. |
| Inside a card, the routes judge each other | Rewind and load must both succeed and agree, and the fold must work at 20 more such times per snapshot. They share the fold, so this is the weaker check; `ClusterAtIT` checks that DDL is whole or absent. |
| One member a group | Elections are the fault tests' subject, and `UpheavalIT`'s. |

The seed fixes each thread's choices but not their interleaving, so a failure may not recur. A run prints every card and carries on after
a difference.

## What it found
Ten runs reached their restores (seeds 1 to 5 and 8, on 7.0.34, 8.0.23 and 8.3.7), with nine restores each. Two runs failed, on the first
two findings below; the other eight passed, in 76 to 175 s on a busy shared machine. The deck grew between runs. The later soaks are below.

| Finding | Kind | Outcome |
|---|---|---|
| A `prepareUnique` index refuses the duplicates that it already holds, so a rewind could not put one back. It went round five times, blamed a client and left the cluster dirty. | Failed restore | Such a collection is loaded if it was written to. The first fix reloaded it always, but an existing test rightly wanted an untouched one left alone. |
| The proof that no client wrote took the restore's own TTL index on a time series for a client's. | Failed restore | It was ten minutes old, and had been fixed separately by the time the log was read. |
| A load lost a collection's own chunk size and merge setting. | Silent loss of a setting | Found by reading while the judge was being taught about balancing. Both are restored now. |

No restore that reported success differed from its snapshot in documents, indexes, options, views, zones or accounts.

It also stopped MongoDB twice, and the workload now steps round both:
- An 8.0.23 router aborted on an invariant while routing an update to a sharded collection. It has not since replacements lost their
  empty field name.
- MongoDB 8.0.23 crashed once with a reshard left waiting.
- A 7.0.34 shard aborted while cloning for `movePrimary`, apparently a capped collection left over its cap by `collMod`.

## The soaks
Thirty more runs of eight snapshots each, ten on each version, took 5 to 8 minutes each, three at a time on 8 cores. The last 18 also
ran `verify` throughout the deck, restored single databases, restored by files, and half the time restored into 8.3. `verify` raised no
alarm in them. Twelve further runs followed the first fixes: nine passed, and the other three are in the table too.

| Finding | Kind | Outcome |
|---|---|---|
| `convertToCapped` on a clustered collection gives options that `create` refuses. On 7.0 its image was also asked for at a snapshot, for ever. | No restore possible; a backup that never ends | Staging makes it by conversion too. A copy with `cloneCollectionAsCapped` was tried first, and 8.0 refuses that on a shard |
| A view that the target already had was rewritten with the source's collation version. 8.3 then refused to list the database. | Cluster left dirty | The target's version is kept |
| The balancer moved a range of a collection with a collation just after a rewind's first live change. Such a collection cannot be rewound across a move. Seen in a later run. | Cluster left dirty | It is loaded while the balancer is on. Stopping its migrations beforehand would have changed live settings in a restore that can still be cancelled. After a move by hand it is [loaded late](rewind.md) |
| A `createIndexes` that failed on one shard left an index that the judge expected back. | The test's mistake | It now expects what the manual says: such an index is left out |
| After a restore by files documents were missing, from collections that I took to have a TTL. Members restart in that route, and so lose the setting that had stopped expiry. | The test's mistake | That route runs on the other cluster, which starts with expiry off |
| A rename across databases retries for ever if a `prepareUnique` index holds duplicates. | MongoDB 8.3.7 hangs | The deck steps round it |
| The workload once put one `_id` on two shards, and a restore into a replica set was rightly refused. | The test's mistake | A write that reuses an id first looks for it on every shard, and such writes take turns |
| A collection that was unsharded while its migrations were forbidden comes back without that ban. | A setting with no effect | On 8.0.23 and 8.3.7 `moveCollection` moves it all the same, `moveRange` refuses any unsharded collection, and `shardCollection` clears the ban. `BalancingIT` shows the first and last, and the judge lets that ban be lost, though not gained |
| A 2dsphere index on 8.3 was restored where the judge expected none. 8.3.7 creates its version as a long, and a migration copies it as an int. The judge took the disagreement for a partial index. | The test's mistake | The judge compares that number by value, and expects an index to be left out only if a shard lacked it |
| A client's retryable insert stopped an 8.0.23 shard on an invariant, in `LogRetryableApplyOpsForShardingHandler`. | MongoDB crashes | Not stepped round |

Eight more soaks (seeds 4 and 41 to 47), on all three versions, had one failure. After `moveCollection`, a capped collection came back
in `_id` order from restores that reported success: the move logs a batch of inserts at one time, and the order went by time alone. It is fixed, and
`CappedOrderIT` pins it. The deck reaches that pair rarely, so six runs after the fix used a trial deck with 13 more cards, mostly moves,
conversions and renames of capped, clustered and time series collections, and often played one card after another on one collection. They found nothing.

## Wrong guesses
- For the first finding I suspected an exotic `_id` that `$in` does not match. The agents' log named the index.
- For the second I suspected the balancer, creating indexes on a new owner once migrations are allowed again. That may still be possible
  if the recipient drops a stale index in those milliseconds; it would fail the restore, not falsify it. It has not been seen.

## Refusing at backup
Collections in `admin` and `config` were passed over in silence. Restoring them was rejected without being built: a restore swaps collections
by rename, under a write block, and the block does not cover those databases. So every backup lists each group's catalog and refuses them
by name. Telling a user's collection in `config` from the server's takes a list of names, checked against the three tested servers' programs.
It errs towards the server's, because a wrong refusal would stop every backup and the operator could not drop the cause.

## Not covered
One `_id` on two shards stops migrations, so it stays in `OtherTargetsIT`. A transaction is prepared across the start of a backup only by
chance. The data is about 15 MB.

`movePrimary` is not played on a database that has a capped collection over its cap, because the recipient aborts on assertion 4877100. That was first
taken for a fault of 7.0 that needs `collMod`. On 8.0.23 and 8.3.7 it follows a lowered limit too, and even an update that takes a full collection from
49,796 to 50,976 bytes. Seed 1 converts a collection to capped three cards before `movePrimary`, so the short run could reach it. The writers now leave
the database's capped collections alone during that card, and the card goes to another database if one of them is over. `moveCollection` copes.
