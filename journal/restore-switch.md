# Staging, and one switch

## Problem

A restore must end at exactly T or say that it failed, whoever dies or wakes up late. MongoDB has no command that switches several
collections at once, and no fence for the write block or for view DDL.

## Decisions

**One state row, never deleted.** The first idea was a row for each restore, removed at its end. A stale leader that then finds no row
creates one and starts again. One permanent row makes a single compare-and-set decide three races: leader against successor, `cancel`
against the first live change, and one restore's dirty mark against the next.

**Shards move whole, and a worker writes only to its own group.** Routing each document by shard key would spread a restore over a
larger target. It would also need connections from every worker to every shard, and a sum across workers before any collection could
be verified. With whole shards, a worker knows all that its copy must hold, and verifies it alone. The cost is that extra shards start
empty. The routed design was not built.

**Sums in place of lists.** Progress may not grow with 10,000 collections. A worker saves one index, the few collections in hand, and
two sums: of hashes of (staging UUID, source shard), and of weighted counts. The leader works out what both must come to. So the
UUIDs that it freezes are the ones that were verified, and a router's counts are checked for each collection without any being stored.

**The plan is frozen as UUIDs.** Working it out afresh from the catalog looked enough, as staging names are unique. But a stale leader
can create an empty staging collection again after the real one was renamed, and a successor would rename that over the restored data.

**Views are edited with `applyOps`.** `drop` of a view takes no UUID, so a late one removes whatever has the name, a restored
collection included.

| Option | Result on 7.0, 8.0 and 8.3 |
|---|---|
| `drop` by name, after checking leadership | Can lose a collection |
| Drop `system.views` by UUID, then create all views | Refused on 8.0 and 8.3 while the database has a time series |
| `applyOps` on `system.views` | Works, and can touch only a view. Chosen |

It also repairs time series, whose view stays behind when their buckets are renamed. Creating the view again with `create` worked on
8.0 and 8.3, and failed with StaleConfig on 7.0 when the series was sharded.

**The write block is repaired, not fenced.** The internal command that takes a transaction number is undocumented and needs the
`internal` privilege. A user for each token needs authentication. Agents that always enforce the wanted state would fight an operator
or a migration tool. So a sender lists itself first, and agents enforce only while some sender has not come back.

**`--only` blocks nothing.** The block is cluster-wide. A validator that refuses everything lets deletes through and leaves options
behind. The price is that several collections change one after another.

## Wrong guesses that real servers corrected

- `implicitlyCreateIndex: false` does not shard an empty collection without its hashed index. A stand-in index is made and dropped.
  It has a name that no wanted index has, so that a stale worker's drop cannot lose `_id_hashed`.
- Zones cannot lay out a time series whose key has its time. Those are split and moved, at about 0.25 s a range.
- Sharded buckets cannot be dropped by their own name. The first version then failed in its tidying too, and so never freed the lock.
  Tidying now cannot hold the lock.
- 8.3 refuses `bypassDocumentValidation` on buckets.
- `collMod` cannot change a TTL index of a time series. This was the worst one: it struck after the renames, so the cluster was left
  dirty, and running the restore again would have failed in the same place. Such an index is now built last, with its real time.
- Builds of one MongoDB can differ in their collation library (75.1 in the 7.0 tested, 57.1 in the 8.0), so the version is left out.

Capped staging has no cap until it is full, because a T between an insert and its eviction holds more than the cap allows.

## The rows

The leader keeps nothing that a successor could not read back, so each decision has a row in `cutline.state`. Each holder's progress is in its lease.

| Row, under `restore/` | Holds | Lasts |
|---|---|---|
| `state` | The latest restore's request, leader's token, phase, tasks, write block, dirty mark and outcome | For ever, so that a stale leader cannot start it anew |
| `orders/ID/…` | A task's time and collections. Each is written once | Until the restore ends |
| `outlines/ID/…` | What the leader read from every group's catalog, so that other holders need not | The same |
| `plan/…` | The frozen renames and drops, in pages. Each leader writes its own, and `state` says whose count | The same |
| `files/ID/GROUP/…`, `armed/GROUP`, `late/GROUP/…` | See [the files protocol](../docs/files-protocol.md#the-rows) | |
| `sent-swap/…` | A drop or rename of a live collection that may still arrive | Until it is answered, or the cluster is repaired |
| `write-block` | Requests to set or lift the block that may still arrive | Across restores |
| `dirty-spans` | When restores were changing the cluster. The config group's log holder copies them to the store before it stores any later time | Across restores |
| `undo-point/…` | The moment before a partial restore | For the last 200 |
| `paused-ttl/…`, `ended-ttl-pause/…` | Expiry times that restored collections do not have yet, and pauses that have ended. The config group's log holder copies them to the store | Across restores |
| `acceptance` | A request by `accept-dirty`, which the agents carry out | |

## Each phase, and when it ends

| Phase | Work | Goes to |
|---|---|---|
| `PREPARING` | Checks, and all that can be done beside live data: staging, filling and verifying, a rewind's first surveys, and the members' builds and restarts | `BLOCKING`, once staging is intact and the route is ready |
| `BLOCKING` | Blocks writes if the route needs that or clients are writing to the scope, notes the time for undoing, and freezes the plan of renames and drops | `CHANGING`, once the plan and the start of the dirty span are saved. It can also go back to `PREPARING` |
| `CHANGING` | Changes live data in place: a rewind's rounds, or the transaction of `--id` | `SWITCHING`. For `--id`, `DECIDED`: its ticket says how |
| `SWITCHING` | Carries out the frozen plan, and proves from the oplogs that it stands. | `DECIDED`, with the time from which the cluster is as asked |
| `DECIDED` | The outcome is fixed. Lifts the block, and resumes expiry or drops staging. Any agent of the config group can do this | `ENDED` |
| `ENDED` | Reports the outcome and frees the lock | `SWEPT`, after 10 s |
| `SWEPT` | An agent has looked once more for what a replaced holder left | The next restore's `PREPARING`. That need not wait for this phase |
