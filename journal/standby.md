# A standby that follows the store

[The manual](../docs/standby.md) says how to run it. [What bounds it](standby-speed.md) has later figures, and [its history](standby-history.md) later rules.

## The problem

A cold restore cannot beat the store's link: 36 TB in 15 minutes needs 170 Gbit/s. Nor can it write the files of members that encrypt them.
The only way to 30 seconds at any size is a second cluster that has the data already.

## The design

**Each shard mirrors one shard of the source**, orphans and working collections included. A copy is local to its shard, is named
`DB.cutline.standby.UUID`, and has the source's UUID. The config group hears of it only at promotion. So migrations, resharding, renames and
transactions need no code while following.

**One invariant.** Each shard saves a span of source time in its own `admin.cutline.mirror`. A document that the log does not name in that span is right.

**One move** seeds, follows, mends and goes back (`mirror/Move`):

1. Widen the span to take in the new time, and save that.
2. Load what was created, filled or excluded in the span. Drop surplus indexes.
3. If the span was empty, read each changed document, patch it with the fold's own code, and write it whole. Otherwise look it up in the store.
4. Save the span as empty. Start missing indexes in the background.

No diff is applied twice, because a step that was cut short is redone by lookups. Any error ends the holder's attempt, since only a higher token shuts out its writes.

**The protocol** is one operation that holds the lock and the write block. `protocol/StandbyPhase` lists its states. The leader publishes the end of the
source's restorable window as the horizon. A promotion can be refused or cancelled until `NAMING`, and the standby then follows again.

| Tie | Rule |
|---|---|
| Seams | The position lists every line of bases that it has read from. Once each seam between them has a verdict, what differs is loaded. Until then it follows, and is not ready. A promotion compares the seam itself |
| Fills | The filled collection is loaded |
| Exclusions | The copy is dropped. A promotion leaves the collection out, and says so |
| Erasures | Deleted at promotion, and within 10 s from the copies of dropped collections and of a paused standby |
| The window | Dirty and withdrawn times are crossed, and refused as a promotion's time. A gap, an expired or damaged log, or [a bucket that was put back](standby-history.md) pauses the standby. Only `resume` lets that shard load anew, as that ends the last fast recovery |
| Drops | The copy stays for a day, unless the disk is nearly full or [its database returns in another case](bugs/standby-meets-another-letter-case.md), so a promotion to before a `dropDatabase` loads nothing |
| Privileged clients | Each shard searches its oplog every 3 s, and looks up what they wrote. A write after `NAMING` has begun fails the promotion |
| Samples | After a load and each minute, 32 documents of each of four copies are compared with the fold. One that differs is loaded anew, unless an older base and its log agree with it |

## Ways to apply the log

A throwaway prototype tried five, on 500,000 cached documents of 1 KB with two indexes, at a load average of 100 to 165. Each row is two runs.

| Way | Writes/s | Core-seconds for 100,000, on each member |
|---|---|---|
| **Read, patch and replace** | 5,500, 7,200 | 23 to 30 |
| Update operators | 6,300, 7,400 | 22 to 28 |
| `$_internalApplyOplogUpdate` | 6,700, 9,600 | 24 to 28 |
| `applyOps` | 3,000, 5,300 | 38 to 49 |
| A rewind forwards | 3,900, 5,000 | 25 to 33, and 400 times the store's bytes |

Patching costs the servers no more than operators, and alone cannot disagree with a restore.

Left out: a delay, as layers are sorted by key and short steps through an hourly one would fetch 1,800 times its bytes; another number of shards, as a diff has no shard
key; and reads while following, as shards stand at different points of a step.

## Measured

`StandbyBenchmark` writes evenly over all documents: 80% updates, 15% inserts and 5% deletes.

```sh
java -Dcache=256 -Ddirect=true -cp target/cutline.jar:target/test-classes cutline.standby.StandbyBenchmark 2600000 1 1 3750
```

One run each, with one shard, on an otherwise idle machine of 32 cores that also held the source and the store. The source took 3,750 writes a second.

| | 2.6 million documents, 256 MB cache, direct I/O, one member | 260,000, 1 GB cache, 300 more collections, three members | 26,000, otherwise the same |
|---|---|---|---|
| Each stretch of writes | 15 s | 15 s | 3 s |
| The seed | 52 s | 19 s | 16 s |
| Lag: median, and most | 3.2 s, 4.7 s | 2.0 s, 3.0 s | 1.7 s, 2.8 s |
| The primary's core-seconds for 100,000 writes | 94, or 3.5 cores | 34, or 1.3 cores | 17, or 0.65 cores |
| Catching up, writes/s | 6,200 | 38,000 | 20,000 |
| `promote --latest` | 3.1 s | 4.2 s | 3.7 s |
| Equal to the source | Not known: the run's time limit ended the comparison | Yes | Yes |

The clock for catching up starts when `resume` has returned, so it flatters the two runs in which that took 1.5 and 0.6 s.

**With data ten times the cache it holds the rate, but misses two goals:** it needs 3.5 cores and not one, and catches up at 1.7 times the rate and not five.
Each write read 1.9 to 2.4 blocks, or 47 to 68 KB, and wrote 25 to 35 KB. Five times the rate would take 35,000 reads and 0.9 GB a second. Fifteen seconds is less than one checkpoint, so a longer run may be worse.

A worse run: at a load average of 90 to 180, with seven batches at once, the same data followed at 1,124 writes/s and fell 53 s behind. The source itself took only 1,480.
Up to 32 batches read at once since then, as each read waits for the disk. What that gains by itself is not measured.

## What failed, and wrong guesses

- **The restore role is not enough.** It has `forceUUID`, but the server takes a `create` inside `applyOps` only from a user who may do anything. So there is a
  level `standby`, with `anyAction`. The other way, untried, is to let `shardCollection` give the copies a common UUID. That needs the leader for every create, and a router's rename for each collection at promotion.
- **A validator cannot always be set late.** `collMod` spells out the level and the action, and nothing takes them away again, so the options differed from the source's. A copy is now
  created with any validation that lacks them. One that was seeded after a collection's first such `collMod` is loaded again to go back before it.
- **A client that reads a name while it is free** leaves the shard taking it for unsharded. Each shard is therefore asked once with its new version, as a router would ask.
- Ranges cannot move until every shard has done that, or the balancer could outdate the version that is asked with.
- A bucket that is put back along with the source's disks has an unbroken log of another history. So each step checks the last link that it saw.

## Tests

`StandbyIT` and `StandbyFaultsIT` run with every change. `StandbyMixIT` plays the random deck of writes and DDL while agents are killed, and `StandbyChangesIT` has an undo, a moved
store, a new shard, a damaged copy and a bucket that is put back. `StandbyStoresIT` follows the other kinds of store while primaries roll back. These three are soak tests.
`scripts/check --standby` pauses, abandons and promotes one under faults of its own, and at the end moves the store.
The simulation runs the real leader, followers and commands, but its shards are fakes: `Move` is tested only on real servers.

Two runs of the checker on 8.0, with three and four kinds of node fault beside those of the store, the routers and the standby, found no violation. Each ended with a move of the store and a promotion.

| Seed | Steps | Faults |
|---|---|---|
| 12 | `forget`, `rewind`, `undo`, `files` | 230 |
| 13 | `part`, `promote_excluding`, `delete_image`, and with the standby paused by that, `defer_indexes`, `patterns`, `old_disks` | 167 |

## What is left

- Put `Move` into the simulation. The checker has promoted a standby after only a few of its steps; run the whole deck with `--standby`. Its standby has one member a group.
- In seed 13 the pause outlasted the window, and a shard's new load failed at the old horizon, so it took a second `resume`. The follower [started before the leader had looked again](bugs/standby-needs-two-resumes.md).
- Seeding by files, also after a restore by files on the source. A load takes hours at full size.
- A promotion with hundreds of thousands of ranges takes over 30 s.
- Runs of minutes, and with a machine for each shard.
