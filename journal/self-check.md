# Checking the store against the cluster

Backups were done and `status` was green with every object of an image deleted, and with a fold that lost `_id`s. Nothing folded the
log until a restore needed it, and `verify` ran only by hand and told nobody. A check of the store alone passes a wrong fold, so the
agents have to ask the cluster. The hard part is the false alarm, which costs history and a copy of a shard.

## Where to compare

| Option | Verdict |
|---|---|
| Through a router, as `verify` does | A router routes an old snapshot by today's metadata, and shows DDL half done. `verify` needs three tries and a look at the routing tables, and still skips collections. One router is also no second opinion |
| `dbHash` on a member | Reads whole collections, and needs our fold of all of them too |
| **One group's fold against its own members, by UUID, at the end of its log** | Chosen. Orphans are on both sides, and a UUID survives renames, so migrations, DDL, expiry and restores need no rule at all |

It does not check who owned a document, except that the config group's tables are compared as documents.

## What to compare

Recent writes come from the member's oplog, not from our slices. A slice has only sort keys, which do not give back the `_id` of a delete or
a diff, and a write that the decoder dropped would never be picked.

| Choice of writes | One `replaceOne` with `_id` last, amid 1,000 writes a second |
|---|---|
| The first 4,000 updates of each round, sorted into forms by the agent | Not found in 3 minutes, when we stopped it. A round covers two minutes, so this saw a few seconds of each |
| **The member groups all updates by form, and the rarest come first** | Found in 16 s, and a pipeline that drops `_id` in 94 s. It costs the member about 20 µs an entry |

We had expected sampling to be enough, as a real fault repeats. It does, but the first wrong write is where the withdrawal must start.

A range only names suspects. Its bounds rely on the store and the server ordering ids alike, which a collation or MaxKey breaks, so a lookup
by id has the last word. Documents come only from a cursor's first batch: a `getMore` reads past a prepared transaction. `verify` cannot
do that through a router, so after a difference it first scans the range with a filter that matches nothing, which does wait.

The cost of one id runs from nothing in a small store to a request for each of 170 layers, so no fixed count suits both. A round works
until a deadline, starting with 16 ids, and rests 50 times as long.

A round adds 500 consecutive documents from each of three collections. Arbiters, delayed members and members without indexes are not asked.

## When to believe it

| Rule | The false alarm that it prevents |
|---|---|
| No answering member agrees with the store, and two answer | Members really differ: during a rolling index build, and on a document that repeats a field. "A second member confirms" alone would copy the group every hour |
| It is still there at a later time | A snapshot taken inside one command |
| That later time was logged after the first reading | Older disks: every member then differs from a log that is right about another timeline |
| Only `Unfoldable` counts as "cannot fold" | A full temporary disk or a wrong key is a `Failure` too |
| Damage fails in two searches, and is still named after the second | Compaction replaces objects under any reader |

A catalog that differs only gets a new image. Its documents are not in doubt, and a restore that lacks one index is better than none.

## Since when

Withdrawing everything since the last full copy is safe, and costs up to a week for one bad write. Withdrawing from the moment of discovery
leaves wrong times on offer. A document is in doubt from its last whole version on, and a bisection over the member's snapshots narrows that to
the write. Ten more ranges of the collection are compared first, so that older victims move the start back.

## Where it runs

In the compactor's turn, with its progress in that lease. A lease of its own would be deleted by an agent of 0.1.0, which takes any
unknown job for an ended operation. The lease is on every agent's board, so the metrics need no further request.

A backup lists what it depends on a thousand slots to a request. One listing of the group's folder, as the sweep makes, holds every key in memory.

## What it costs

We took a round's length as a bound on its processor time. It is not: runs are fetched and decoded side by side. With 100 ids of each form and
that rule, the checks took 8.2 s of a freshly started JVM and 0.4 s of the server in 3 minutes, under 1,000 writes a second: 4.8% of one core. The rest
now goes by the process's processor time if that is more, and a form gives 25 ids, as the hundredth write of one form tells little that the first did not.
Both together gave 7.6 s and 0.4 s in 5 minutes, or 2.7%. That includes the compiler and the reading of the store, which were not told apart.

## How `verify` compares

It reads four `_id` ranges of at most about 256 MB a shard at a time, each at a recent restorable time of its own.

MongoDB 7.0 reads no capped collection at a snapshot. There, up to three plain reads take turns with two folds, and a version that lasts through one side's must be on the other.
That takes up to 40 bytes of memory for each document.

A router can show a DDL command half done, and it routes a snapshot read by today's metadata. So a difference counts unless the name was
inside a DDL command at the time compared, or its routing has changed since. Then two newer times are tried, and if they fare no better
the collection is listed as not compared, with the reason. Neither that nor an excluded collection changes the exit status.

## Its bounds

| Work | Bound |
|---|---|
| Listing an image of 100,000 chunks | Under 1,000 requests, and 4 bytes of memory for each chunk |
| Reading | A pass starts every three quarters of the period. It is paced to take an eighth, but from 256 KiB/s (four requests a second) to 64 MiB/s. Progress is saved every 20 s |
| Comparing | A round stops taking more after about 1.5 s, and then rests 50 times its length or its processor time, whichever is more, up to 5 minutes |

[Earlier figures](earlier-figures.md#what-an-agent-costs) have the measured cost, and how soon a wrong document was found.

**Comparing** samples recent writes of every form, and three collections at random. A difference counts only if it lasts a few seconds, no member that answers agrees with the store,
and at least two answer, where the group has two.

## Before a backup is done

The leader holds the cut against what clients see. It asks a router, or the shards' primaries if no router answers within 2 s.

| It asks for | If | Then |
|---|---|---|
| Every shard's collections, in a snapshot at the cut | A group's catalog, read back from the store, lacks one at two cuts | That collection is withdrawn since the last backup, and the group is copied again. The backup fails if the new image lacks it too |
| The hosts that it uses for each shard | They are those of an earlier replica set with the shard's name | The backup fails, and the times since the shard joined are withdrawn |

In the second case MongoDB goes on writing to the old hosts. Save what was written there, and then follow [the steps for a name that is used again](../docs/routine-changes.md#members-and-shards).
A shard that has no snapshot of the cut, as just after a restart, is compared by the next backup.
