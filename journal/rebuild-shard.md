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
| **Mend the log first, and build just what it says** | Chosen. One slice brings the log to today's routing. Members keep the orphans too, and get tasks for the range deleter, whose deletes are logged as usual. The next backup reads 0 bytes |

The log's position becomes the anchor, whose hash is known before any server has it. The times of the outage are withdrawn and not marked dirty, as `undo` takes the writes in a dirty span for a restore's.
The shard comes back at its last stored entry, which can be later than the settled time. No stored change can depend on a transaction that was still prepared then, as that held its locks.

## Retries

Staying closed until retries have ended has no bound short of 30 minutes. Giving every live session the highest number would break those sessions for good. So each slice notes every session's last write,
and the seed gets a row of `config.transactions` for each that was active in the last 30 minutes. A torn transaction gets a row as committed, or a driver would run it again on the healthy shards.
Each note holds a random id, so it should cost about 20 bytes for each session in each slice. That has not been measured.

## Wrong guesses

- I expected erasures in the lost seconds. `forget` is refused while the store cannot show the delete, so only a bucket that was put back can need the mend's deletes.
- A client built with no credential still takes the one in its URI, so an empty member that demands logins looked dead.
- `applyOps` takes only UUIDs of version 4, so a UUID made from a name needs its bits set.

## What was tested

`RebuildIT` loses one shard of three, with logins. Its lost seconds hold migrations both ways, an index build, a new sharded collection, a drop, a rename and transactions, and it dies with a migration and two transactions in flight.
`RebuildFaultsIT` has three members, a survivor, a cancel, killed agents and a member that stays away. `scripts/check --opening rebuild` does it under clients, with a random fault.

`RebuildIT` has passed on MongoDB 7.0, 8.0 and 8.3, and `RebuildFaultsIT` on 7.0 and 8.0. The checker's step has run once, on seed 1 with 8.0: 1,475 writes under migrations, a killed agent, and no violation. More seeds are the first thing to run.

## What remains

1. **It has not been timed, nor run on more than a few megabytes.** The goal is 1.2 times a restore by files, shown with 27 GB on separate machines. Look first at the torn list, which scans each healthy oplog three times, and at `ShardSeed.writeOwnTables`, which asks once for each collection and foreign range.
2. **A range that arrived in the lost seconds** is found by folding its whole collection on the donor and on the lost shard, in the leader's agent and before any build starts. At 750 GB that would take far longer than the build. Give it to the members, or narrow it where the shard key is `_id`.
3. **The files are checked less than a restore's.** Each build reads all its blocks back and samples its keys, but the members do not compare digests, and there is no second fold.
4. **A stuck DDL command that is not a drop refuses the rebuild**, even if it was sent after the loss and so never reached the shard. Telling the two apart needs a proof of when the shard died, or each command's phases.
5. A killed agent's build starts from nothing, and a member that is left takes an initial sync. `rebuild --member` would cure the second.
6. `explain` records nothing of a rebuild. A standby across a rebuild, a config shard as a healthy group, x.509 and sharded time series are untried.
7. The replica set's tags, priorities and hidden members are not in the store. The lists of torn documents keep their ids for two weeks, and `forget` does not clear them. Compaction could drop session notes after 30 minutes.
8. `--config` and `--member` are not built. `SeedFolder`, `SeedOpening`, `SeedTables` and `EmptyMember` know nothing of a lost shard's log, so each needs mainly its own `ShardSeed`. With no control tables, `--config` also needs another way to reach the agents than `SeedLoop`.
