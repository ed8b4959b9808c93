# Rebuilding one shard

**Problem.** With 48 shards, losing one is far likelier than losing all. The only way back was to restore the whole cluster. On three small shards that took eight steps and discarded 10,598
acknowledged writes of the healthy shards. At full size it computes to 317 million writes for half an hour, and 35 TB reloaded. Meanwhile the healthy shards' logs stood still behind the transactions that the lost shard had coordinated.

A trial by hand on 7.0, 8.0 and 8.3 had shown that one shard can come back alone. It left four things open: a read at level `available` counted 0 on an initiated but empty shard,
a retried write applied twice, the whole shard was copied afterwards, and it inserted documents where files are needed. [The manual](../docs/rebuild.md) has what was built.

## How the members get their data

| Option | Verdict |
|---|---|
| Initiate the empty members, create the collections, and use the swap and tripwire of a restore by files | Not built. From its first election the shard answers a router that has restarted, and no server setting keeps it closed. It also needs a group and leases before there is a group |
| A private replica set of one on each member, turned into a member afterwards | Not built. Its writes have times from each machine's clock, so the first oplog entry could be chosen only after the last build, and a member that built again would be too late |
| **A private standalone on each member, whose whole folder replaces the empty one** | Chosen. Nothing in it has a time, so the anchor is fixed before any build. An uninitiated member answers no router. One that misses the swap is only empty, so there is no tripwire |

It is `LocalRestore`, as for `drill`, with stored UUIDs and the shared build. The price is that the agent must be able to run a `mongod`. Nothing was moved out of `restore/`.
The lock, asking, `wait`, `cancel` and `status` are the existing `Orders`, `Consent`, `Waiter` and `Outcomes`.

## How the history goes on

| Option | Verdict |
|---|---|
| A new replica set, copied as any new shard | Hours with no restorable time, for every shard |
| Build only the owned ranges, and record a fill for each collection | Not built. Compaction would write the whole shard again, and every reader would meet a fill on a live UUID for the first time |
| **Mend the log first, and build just what it says** | Chosen. A slice brings the log to today's routing. Members keep the orphans too, and get tasks for the range deleter, whose deletes are logged as usual. The next backup reads 0 bytes |

The log's position becomes the anchor, whose hash is known before any server has it. The times of the outage are withdrawn and not marked dirty, as `undo` takes the writes in a dirty span for a restore's.
The shard comes back at its last stored entry, which can be later than the settled time. No stored change can depend on a transaction that was still prepared then, as that held its locks.

## The build, and its checks

Members follow one request, which the first of them fixes, since sizes in the store decide what is worth writing and compaction changes them. They must agree on one digest, and a second fold confirms the sums.
That fold's sums are filed under a made-up UUID. Under the collection's own, they would have been compared with a restore's that was still open, and raised a false alarm.
With three members one batch in 16 is read back, and the rest while a member waits or after it opens. With fewer, all must have been read before the opening. The build's folder lies outside the private server's, so it outlasts the agent.

On one busy machine, with 2.1 GB and two processors for each JVM, a restore by files took 21.6 s and a rebuild 26.6 s, one run each. The shard's agents and builds used 92 and 91 core-seconds.
The difference was a wait for the config group's log to reach the anchor, so the leader now publishes that time as a cut. [At 27 GB](time-at-size.md) a rebuild was no slower than the restore.

## A range that arrived in the lost seconds

The store is in order of `_id`, so the first version folded the whole collection on the donor and on the lost shard, in the leader's agent, before any build began.

| Side | Options | Choice |
|---|---|---|
| The donor's documents | Fold all; narrow by key, which serves only a key on `_id`; find the ids first | The ids. Each is still an orphan in the donor's index, or has a delete in its log. Only past a million ids, or with no index or no whole log, is the collection folded |
| What the lost shard held there before | Fold all; take its inserts since the migration began, which misses old orphans; ask the members | The members, whose built index has them. So the mend is two slices, and the second has only those deletes |

Neither has been timed at size. The ranges themselves come from the config group's log, as [a merge forgets a chunk's history](bugs/rebuild-loses-a-merged-range.md).

## Commands that wait for the shard

At first any DDL command but a drop refused the rebuild, even one sent after the loss. No record proves when a shard died, but a coordinator's phase shows whether it has left anything there.
Thirteen commands were sent to a cluster with a dead shard, on 7.0, 8.0 and 8.3, with logins.

| What it did | Commands |
|---|---|
| It waited in its first phase that asks the shard, and ended well after the rebuild | `collMod`, `shardCollection` with a hashed key, `refineCollectionShardKey`, drops, and on 8.3 the creation of a database |
| It gave up, and waited to clean up | `movePrimary` |
| It failed by itself | `renameCollection`, `$out` on 8.0 and 8.3, `dropIndexes`, and before 8.3 the creation of a database |
| It did not need the shard | `setAllowMigrations`, `convertToCapped`, and `shardCollection` with a ranged key |

`WaitingCommands` lists those phases. Any other still refuses. A `dropIndexes` that failed has run on the other shards, and must be sent again, as after any outage.

## Retries

Staying closed until retries have ended has no bound short of 30 minutes. Giving every live session the highest number would break those sessions for good. So each slice notes every session's last write,
and the seed gets a row of `config.transactions` for each that was active in the last 30 minutes. A torn transaction gets a row as committed, or a driver would run it again on the healthy shards.
Each note holds a random id, so it should cost about 20 bytes for each session in each slice. That has not been measured.

## Wrong guesses

- I expected erasures in the lost seconds. `forget` is refused while the store cannot show the delete, so only a bucket that was put back can need the mend's deletes.
- A client built with no credential still takes the one in its URI, so an empty member that demands logins looked dead.
- `applyOps` takes only UUIDs of version 4, so a UUID made from a name needs its bits set.

## What was tested

`RebuildIT` loses one shard of three, with logins. Its lost seconds hold migrations both ways, a range that moved twice, merges, a sharded time series, an index build, a new sharded collection, a drop, a rename and transactions, and it dies with a migration and two transactions in flight. Two DDL commands wait for it.
`RebuildFaultsIT` has three members, a survivor, a cancel, killed agents and a member that stays away. `scripts/check --opening rebuild` does it under clients, with a random fault.

`RebuildIT` has passed on MongoDB 7.0, 8.0 and 8.3, and `RebuildFaultsIT` on 7.0 and 8.0. The checker's step has run on seeds 1 and 2 with 8.0, with no violation, and only the second with today's mend. `scripts/check --seed 3 --opening open,rebuild_member,shard_drill,rebuild,rebuild_config --for 1s` had none in 49 faults, once [the step was mended](bugs/checker-put-every-key-on-one-shard.md).

## What remains

1. The torn list scans each healthy oplog three times. It runs beside the build, so it matters only after a long outage.
2. An agent that is killed after the build, while the private server finishes, builds again. It takes from its peers only while they still build or linger.
3. What the shard held of an arrived range is deleted only after the build. If such a document and the donor's have one key in a unique index, the rebuild is refused, although it could be made right.
4. A standby across a rebuild and x.509 are untried. So is a reshard in flight, which is refused by its rows. Two groups at once are refused. A shard with corrupt data would need an earlier end of its log, which cannot be chosen.
5. The replica set's tags, priorities and hidden members are not in the store. The lists of torn and stale documents keep their ids for two weeks, and `forget` does not clear them. Compaction could drop session notes after 30 minutes.
