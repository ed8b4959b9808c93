# What the server stored, against what it logged

## The problem
The fold took an update's oplog entry at its word. The server builds that entry first, and only then puts `_id` in front or puts it back.
So `replaceOne({_id: 2}, {state: 'paid', _id: 2})` made a collection impossible to load, and after `[{$replaceWith: {...}}]` a load reported success
with half the documents: one with no `_id` has no shard key, and passed for an orphan. Our random updates always wrote `_id` first.

## What was measured
45 writes on two-member sets of 7.0.34, 8.0.23 and 8.3.7, reading raw bytes from both members. The versions agreed, but for binary diffs, which 7.0 lacks,
and a replacement with two `_id`s, which only 7.0 takes. `PostImagesIT` keeps those that the entry decides, and `OrdinaryWritesIT` the others.

| Write | Logged | Primary | Secondary |
|---|---|---|---|
| Nested diff of a missing field, by `applyOps` | Whole | Skipped | The same |
| Nested diff of a value of another type | Whole | Null | The same |
| `{a: 1, x, a: 2}`, `$set: {a: 5}` | `u: {a: 5}` | `{a: 5, x, a: 2}` | `{a: 5, x, a: 5}` |
| The same, `$project: {a: 1, x: 1}` or `$mergeObjects` | `d: {a}` | `{a: 1, x}` | `{x}` |
| The same, `$unset` or `$rename` of `a` | `d: {a}` | `{x, a: 2}` | `{x}` |
| An array named `x, y`; a value replaced by one of its size | `u0` | Names kept | Renumbered |
| The same; any other change within it | `u0` | Renumbered | Renumbered |

I expected one rule to fit all. It cannot: rows four and five are the same entry with different results, and the members disagree with each other.
No reader of the oplog can be exact there. `applyOps` adds more: its `u: {a: 5}` changes both copies on the primary too, and the entry is the same as that of a `$set`
without a session (7.0.34, 8.3.7).

| Option | Result |
|---|---|
| Pick a side | The first version. Exact after a pipeline, and wrong in silence after `$unset` |
| Follow the secondaries | Always defined, but loses a value that the primary kept |
| Refuse every diff that touches such a field | Never wrong. But it refuses an ordinary `$set`, which was exact, and walks each document to its end |
| Know every irregular document in advance | Complete, but every copied and inserted byte would have to be parsed |
| **Refuse only what is ambiguous, and ask the primary while that is cheap** | Chosen |

The decoder marks the diffs that have no session, as only those can be from `applyOps`. The fold refuses an ambiguous diff until the next whole version. The log's holder
reads a slice's candidates from its member in one query a collection, and stores the primary's document for the irregular ones. Over 500 candidates of a kind it reads none, so a busy shard pays
nothing, and there the refusal stands until the self-check has had the group copied.

A binary diff that did not fit ended the probe's 8.0 run, and one on a value that is not binary its 8.3 run, so the test sends neither.

## Where the rule lives
In `PostImage`, not in the decoder. The stored log is raw, so a rule applied on reading also mends every log that is already stored.
The check that `_id` gives the key is in `GroupAt`, below ownership, so no wrong document can pass for an orphan.

## Bases that 0.1.0 compacted
They hold the wrong bytes, and a document with `_id` second may also be right. So a reader has to know who wrote a base.

| Where to say so | Why not |
|---|---|
| A field of the base's record | An older agent strips it, and a draft can be begun by one release and ended by the other |
| A marker beside each rare document | Nothing then says which bases still need writing again |
| **The manifest's table** | Chosen. It never changes, and a draft without it is begun again |

A lost id comes from the key only for types that share a key with no other. For the rest, and for an `_id` that is merely out of place, the document is folded again from the base before.
That lasts only until the earlier base expires, so each old base is written again at once.

## Documents stored with `_id` second
Comparing them "apart from the place of `_id`" would have been less code, and would have put an exception into "byte for byte". A load and a rewind write them with a
fenced `applyOps` instead. `--id` must be one transaction through a router, where there is no `applyOps`, so it refuses such a document. It used to put `_id` first and say so, which was still a success over other bytes.

## Other people's writes
With the rule in place, `OutsideSuiteIT` replayed 3,276 write commands from the 844 tests of Mongoose 9.9.3 that update something, on an 8.0.23 replica set.
Twenty runs of `verify`, five rewinds and five loads showed no difference. It took 10 minutes on a busy machine, half of it for the suite itself.

So that the log keeps up, each 50,000 documents of a slice get 2 s for the look, and 2 s for fetching. Where it has not looked, the next backup and the self-check fold those documents from the store,
but only where a run may hold such a one. An image has what the member that made it held.
