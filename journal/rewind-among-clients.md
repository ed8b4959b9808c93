# A rewind among clients

## The problem

With one client writing to its scope, a rewind with `--only` blocked the whole cluster before its first change, and so for all of its rewriting. A model that wrote none of the code
measured 19 s of refused writes for 250,000 documents and 114 s for a million. At 4.2 million on each of 48 shards that is 3 to 8 minutes.

The goal had two halves. Clients of other collections lose at most 5 s. A write in the scope is refused, or stays at a time that can be restored.

## The options

| Option | What happened |
|---|---|
| Rewrite with no block, go round until little is left, and block the last round | It meets the first half. But the times of a rewind could not be restored, so the writes that it accepted and took back were lost |
| A validator that refuses everything, for the length of the rewind | Tried on 8.0.23, below. It lets too much through |
| Rename the collection away, with a view in its place | Not built. A view refuses every write, but the rename ends every change stream, which a rewind otherwise keeps. It needs the block for a rename of each collection, and stops no new collection |
| A shard's critical section for one collection | Not built. Writes would hang and fill their clients' pools, the rewind's own [versioned writes](rewind-writes-as-a-router.md) too. A plain replica set has none |
| Leave alone each document that a client has written since | Not built. An `$inc` on a damaged document would keep the damage, under a result that says "done" |
| Offer the times of the rewind like any other | Not built. `--time latest` after a crash, or a time of day picked by eye, would restore a half-rewound collection in place |
| **The first, and its times are served to whoever names one** | Chosen |

The validator `{$expr: false}` took 136 ms to set through a router. Its rewind would have cost what one with no client in scope does, 31 s below.

| With the validator | |
|---|---|
| An insert or an update | Refused, error 121 |
| `deleteOne`, `deleteMany`, `findOneAndDelete` | **Accepted** |
| An insert with `bypassDocumentValidation` | **Accepted** |
| An insert that creates a collection in a database that is being rewound | **Accepted** |
| Setting it on a time series | **Refused**, error 72 |

Each accepted write would be taken back and be at no time, so the validator needs the chosen design behind it anyway. It would also be a definition that a crash leaves behind and a backup could record.
It wins in one case: a client that updates nearly as fast as the rewind does. The chosen design then stops gaining, and blocks for what is left.

## The design

- The leader postpones the block only if some shard has over 5,000 documents or 16 MB to rewrite. A smaller rewind blocks at once as before, and can be undone exactly.
- It goes round again while a round leaves under 80% of the documents before it, twelve times at most. Then it blocks, surveys, rewrites, proves and switches. The proof is the same survey as ever.
- The block comes before the survey. The other order needed two rewrites under the block, for the writes between the two.
- A collection that clients made meanwhile is dropped, so the swaps are planned again under the block.
- The dirty span stays. It first gained a field, `readableThrough`, for the moment before the switch. An older agent dropped that, and [an earlier restore's span hid it](bugs/rewind-takes-back-unreadable-writes.md). A mark now makes [all times of a partial restore](bugs/quiet-switch-loses-writes.md) readable.
- A rewind holds expiry and pins ranges, and those settings are in the catalog of those times. `RewindHolds` gives a copy the ones from before the rewind. `export` does not serve those times.

Three things would have kept the block in proportion to the whole rewind, and were removed without being timed by themselves. Each survey carried every key that had been put right. The search for lost writes read
all that the rewind had logged. And one busy document left its whole batch of 500 for a later round, where batches are now halved.

## Figures

One shard of one member, 500,000 documents of 150 B, all damaged. Others send 200 majority writes a second to another database. The clients in scope choose ids as `N × random⁴`, so a few are very busy.
The 32-core machine had a load of 90 to 170. Each figure is one run, and every result was checked.

| Writes a second in scope | Release 0.3.1: others refused for | Now | Their writes refused | The rewind, s |
|---|---|---|---|---|
| 0 | | 0 | 0 | 31 |
| 1 | 17.7 s | **1.4 s** | 3,541 → 283 | 35 → 43 |
| 500 | 35.0 s | **2.1 s** | 7,014 → 411 | 71 → 57 |

At 500 a second the rounds had 500,000, 5,063 and 962 documents, and the blocked one 1,529.

## A wrong guess

The first run blocked as before. `ReopeningRoute` wraps every route, and passed the new question to the interface's default answer.

## Tests

`RewindAmongWritersIT` kills the leader in the long round. `RestoreSimulation.AmongClients` runs the real leader and ending under faults, and the checker has the step `busy_rewind`.
