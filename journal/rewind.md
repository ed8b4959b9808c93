# Rewind in place

## The problem

The usual disaster damages a small share of the documents, and a load costs all of them: 26 to 34 s for 2 GB here,
hours at 750 GB a shard, and a second copy on disk. The log already names every changed key.

Every figure below was taken on a 32-core machine shared with other work, at load averages of 30 to 150. The same run
differs by 40% from one try to the next, and fixed costs suffer most.

## Finding the damage

A rewind is a function of two times in the store: T and a recent horizon. Each shard's worker reduces its own log to
the last change of each key, looks up what the key held at T, and notes whether the two differ. Nothing is read from the
database, so a successor gets the same answer, and the plan needs no control row that grows.

A delete or a diff is logged without its `_id`, and keys cannot be decoded. It turned out not to matter: the document
either existed on that shard at T, perhaps as an orphan, or was inserted there since.

| Ranges that moved since T | Verdict |
|---|---|
| Move them back first | Costs the ranges' data, and waits for orphan deletion. Not built. |
| Read the logs of the old and the new owner | Wrong. A range goes from A to B to C and a document is deleted on B; A's orphans are kept for 15 minutes, so only B's log names it. `RewindDocumentsIT` has this case. |
| A shard that gained ranges reads every shard's log of that collection, keys only | Chosen. It is wasteful with many shards; the chunk history could narrow it. |

A document that only migrated arrives as an insert equal to its state at T, and is not rewritten.

## Proving the result

| Option | Verdict |
|---|---|
| Read the rewritten documents back, and scan the oplog for other writers | Two mechanisms, and a large rewind can wrap the oplog that it must scan. Not built. |
| Survey again at a later horizon | Chosen. The log then holds the rewind's own writes and everyone else's, and a survey that finds nothing is a proof. |

The second also repairs. A client that writes during `--only`, a range that moved just before migrations stopped, and a
batch that met a duplicate key are all just findings of the next round. It costs a wait for the log: the proof took 0.3
to 0.5 s for 10,000 documents a shard, and 1.0 to 1.5 s for 50,000. Its price is that a gap in the log during a rewind
fails the rewind, and a load must repair it.

## Blocked time

The lookups are the slow part, so they run before the block and their results wait in sorted temporary files. For 1% of
2 GB the first survey took 1.9 to 3.7 s, and the one under the block 0.1 to 0.2 s.

Migrations are stopped after the dirty mark, not before the block. Earlier would save about 40 ms of blocked time, but
a cancelled rewind would have to allow them again, and the moment to undo to would record them as forbidden.

One rewind in a test took 86 s. A client's shard-key update had left a transaction open, and the write block waits for
those. The reported blocked time began only once the block was complete, so it hid the wait; it now begins with the request.

## A range that moves too late

A collection with a collation cannot be followed through a move, nor can any once a shard has joined or left. A `moveRange` between the block
and the stopping of migrations failed the rewind, with the cluster dirty and writes blocked. An undamaged collection's migrations were never
stopped, so for it the window was the whole rewrite. `RewindMovedLateIT` holds up `setAllowMigrations` to hit the first window every time.

| Option | Verdict |
|---|---|
| Always load such collections, as is done while the balancer is on | Exact, but after one `addShard` every sharded collection would be loaded |
| Stop their migrations before the point of no return, and fail cleanly | `cancel` would have to allow them again, racing the leader that stops them. Not built |
| **Stage what turns out unfit in any round, and freeze the plan again** | Chosen. It wins no race, and covers twin ids and `prepareUnique` too |

The late load blocks writes, but so did the repair that it replaces. To keep it rare, migrations now stop for undamaged collections that could not
follow a move, and those that the balancer may move are still loaded beforehand.

My first version reported success over the damaged collection. The new step was a default method of `Route`, and `ReopeningRoute` did not pass it on,
so the old plan was switched. The judge caught it, and `ReopeningRouteTest` now checks that every step is passed on.

## Lookups

I expected decompression to dominate: 1% of the keys lie in a quarter of the blocks. It was the requests. For 10,000 keys
in 1 GB, with four lookups at once, in a JVM with the agent's heap:

| Gap read through rather than asked for anew | Wall, first and later passes | Client CPU, first and later |
|---|---|---|
| 32 KB | 1.1 s, 0.6 s | 11.9 s, 5.7 to 7.8 s |
| **128 KB** | 1.0 s, 0.3 to 0.4 s | 5.1 s, 2.3 to 2.8 s |
| 512 KB | 1.1 s, 0.3 to 0.4 s | 4.7 s, 2.1 to 2.2 s |

Eight lookups at once gained nothing that the noise did not hide.

## Writing

50,000 documents of 1 KB on a one-member shard with three indexes, eight transactions at once, two runs each:

| Batch | Seconds | Documents/s |
|---|---|---|
| One `$in` delete and one insert, 500 documents | 2.1, 2.5 | 20,000 to 24,000 |
| The same, 150 documents | 2.2, 3.0 | 17,000 to 23,000 |
| **A replacement for each, 500 documents** | 1.6, 1.2 | 32,000 to 41,000 |

I had guessed that replacing would be slower, as it is without secondary indexes. It is faster when the damage leaves the
indexed fields alone, though it took only about 0.8 s off a 9 s rewind. The first version kept delete and insert, because one path is
right for everything. A replacement refuses top-level `$` fields, changed shard keys and a unique value that is still taken. It also logs
nothing when a document was edited and edited back, which leaves the proof unsatisfied.

Telling those cases beforehand would need each document's present state, which the survey never works out. So the server decides: a
batch is tried as replacements, and unless every one modifies its document the transaction is aborted, and the batch deleted and
inserted. The next 32 batches do not try. A key that is wrong in two surveys, or whose id changed type, is never replaced.

A unique value can change hands between any two batches, so collections with a unique index or a collation take two passes: all deletes,
then all inserts. Without a collation the first pass now replaces instead, until one batch is refused. A successor does not know what was
replaced, and does those again.

The fault tests caught two things. At first a unique collection tried again after a refusal, and so put documents back in an order that a
test did not expect; giving up also bounds what has to be remembered. And any refusal in a tried batch led to the fallback, even that of
its delete, so an error that should fail the restore was swallowed once.

On an idle 8-core machine with 2 shards of 3 and 2 GB, one run each, with [the fixed costs](recovery-fixed-costs.md) cut as well:

| Damaged | Delete and insert | Replace |
|---|---|---|
| 0.1% | 6.2 s | 4.0 s |
| 1%, three times | 14.2, 9.3, 8.1 s | 10.6, 8.0, 6.9 s |
| 10% | 54 s | 30 s |
| 50% | Failed, after rewriting at about 7 MB/s | 99 s, at 11 MB/s |

The failure was real. The switch looked for clients' writes from before the rewriting, and the rewind's own had wrapped the 512 MB oplog,
so an exact cluster was left dirty. It now looks from the start of the switch.
Starting that look at the switch in every rewind was a mistake: a review wrote to a staging collection during the rewriting, and the rewind
succeeded. Staging is now [watched all along](staging-guard.md), so the look can start there.

At 50% the six members took 85% of the cores and the agents under 10%. A third of all time was WiredTiger's eviction, and a little less
was the secondaries applying. Sending differences instead of whole documents would shrink the oplog but not the pages to evict, and the
proof would have to apply them. It was not built. The goal of 20,000 documents a second on a shard of three is not shown.

Each survey used to pass every document through a sorted, compressed file again. Documents are now written once, and the surveys sort
only their places. For 100,000 documents a shard, on the busy machine, the survey under the block went from 0.8 s to about 0.1 s and the
proof's from 1.6 to 0.5 s.

The fence first ranked workers by token alone, on paper. That is not enough: a worker of a restore that failed has no
successor, and could wake during the next one. Ranking by horizon and then token orders the workers of all restores, and
each rewind seals every shard, damaged or not.

## Where a load becomes faster

| Data, members | Damaged | Rewind | Load |
|---|---|---|---|
| 2 GB, 1 | 1% | 5.0, 6.3, 6.9 s | 33.7 s |
| 2 GB, 1, before the larger gap | 1%; 10% | 6.3 to 9.6 s; 18.9 s | 25.9 s |
| 2 GB, 1 | 20% | 23.3 s | 33.7 s |
| 200 MB, 1 | 10%, as many documents as 1% of 2 GB | 4.8, 5.9, 5.9 s | 4.6 s |
| 400 MB, 3 | 1%; 30% | 4.5, 4.9 s; 30.6 s | 19.4 s |

A line through the 1% and 20% runs meets the load at about 30%, and the three-member runs give about 18%. The last of
those ran at a load average of 150, when a delete that used 24 ms of processor took 370 ms. `Workload` is fitted to the
2 GB runs: a rewritten document costs about three loaded ones. Below a few hundred megabytes fixed costs decide, the two
routes are within a second or two, and `auto` leans to the rewind, which keeps UUIDs and change streams.

The goal of ten times faster at 1% of 2 GB is missed: it is five to seven times. The same damage takes nearly the same
time on ten times the data, and for the same reason: 4 to 5 s is fixed. About 1 to 3 s of that is the command starting
and checking, and the rest is a chain of sequential steps at majority, three of them waits for the log. The rewriting
itself took 0.4 to 0.7 s.

Timing `auto` on other shapes found two bad forecasts. Every collection was priced like a sharded one, which made 2,000 small ones ten
minutes where they take 48 s. And a collection that a load had just made took its document size from an unrelated run of the image, which
made a 1 GB load three minutes and would have had `auto` rewind any damage. With replacements, 1 GB on three members took 22 s to rewind
at 10%, 38 s at 25% and 41 s to load, and `Workload` now prices a rewritten document at 3.6 loaded ones.

## Smaller rules of a rewind

- An edited document is replaced where it is, which leaves its unchanged index entries alone. A batch of 500 is deleted and inserted instead if the server refuses that, as it does for a top-level `$` field,
  an orphan or a unique value that changed hands, or if one of them was edited and edited back. Time series and collections with a collation are always deleted and inserted.
- A large collection that lost an index is loaded, so that the index is built before writes are blocked.
- A collection that a client renames away meanwhile is loaded under its old name, and the renamed one gets its expiry times and balancing back.
- `auto` leans towards a rewind when the log since the last image holds many replaced or deleted documents, because it counts those as work for the load.
- Beside a snapshot, the store answers wherever the snapshot and the log disagree on whether a document existed, and checks two documents of each 2,500 or fewer.

## The rounds

A rewind goes in rounds. Each surveys the log up to a new time, loads any collection that can no longer be rewound, and rewrites what differs.
It ends when a survey after a rewrite finds nothing, and rewrites at most five times, not counting rounds that end in staging. `RoundState` lists the transitions.

## Rarer causes of a load

Besides [the usual causes](../docs/rewind-reference.md#in-place-or-through-staging), a rewind loads a collection if it:

- had an index at T that its shards did not agree on
- has a date over 68 years old under a TTL index, with `--only`, which can hold expiry off no longer than that
- is sharded, and must get back a document with `_id` second
- has ranges that moved or that the balancer may move, along with a default collation or a shard that joined or left
- had its last range move, and has a document whose shard key is all `MaxKey`
- had one `_id` on two shards, whose ranges now share a shard
- was renamed to a name that something had then, or a time series took its old name

A shard that has gained ranges also reads that collection's log from each shard that may have given them.
