# History across a restore by files

## The problem

A load's inserts go through the oplog, so the store learns of them like any others. A restore by files goes round it. In the first trial that joined the two,
the next backup was "done" and held 3 of 203,957 documents: the three witnesses. Only `verify` against the cluster noticed.

Three things were wanted at once. No time may be offered whose documents the store lacks. No second after the switch may be lost. And the restore, whose
whole point is speed, may not wait for a copy.

## Options

| Option | Hole | Lengthens the restore | Verdict |
|---|---|---|---|
| End the epoch, and take a new image | Until the image is done: over an hour at 750 GB a shard. No undo | No | Kept as the last resort |
| Upload the documents while building, and name that manifest | None | Yes: the arm has to wait for 340 GB a shard to go up | Not built |
| Say in the log "this UUID is that source at T", and let the fold follow it | None | By one wait for the log, which the undo point needs anyway | Chosen |

The record is a DDL version, because 0.1.0 carries versions through every merge and refuses a command that it does not know. A new ledger field would have been
erased by its next update. On the fixture `stores/filled.zip`, 0.1.0's `export` and `get` read the time before the restore; its `export`, `get`, `history` and `verify`
refuse those after it, and print the advice in the record.

## Letting go of the source

The reference has to end, or the floor could never pass T. Each group writes a base at the end of the restore's dirty span. Any later time would leave some offered
seconds that need the source for ever. A base at the arm would do too, but would hold the old and the new data, so it is used only for a copy, where both stay.

- **One pin for each group**, not one for the restore. The first sketch had the leading group release a single pin, which meant reading every other group's state to decide. Now
  each compactor releases its own. Only a shard that is removed first needs the leader, which [writes its base](bugs/shard-removed-after-files.md).
- **These pins do not hold up the sweep.** A running restore's pin does, because it reads from an old view. The source is kept by the floor alone, so garbage goes on being deleted for the hours that the base takes.
- **A restore that fails after its arm needs no base.** Staging was never visible. The rule for ordinary bases just passes over times at which a fill is in the catalog.
- The pin is taken after the records have been read back, and not when the restore is planned. The restore's own pin covers the time until then, and an earlier failure leaves nothing to clean up.

## From another store

That store cannot be pinned, and a store has to stand alone, so the plan had been to upload during the build. Instead the record names the other store, and only compaction follows it, once, to write the same base.
Until then the times are withheld; afterwards all of them are offered. It is the same code as in place.

Withholding must work when the cluster's own store is away during the restore. Dirty spans already had that property: the restore notes them in the cluster, and the leading group's log holder copies them to the ledger before it stores any later time.
So the mark is an empty dirty span with a name. It is never removed to say "done"; the window works that out from the group's bases, so a late copy cannot bring it back. A withdrawal was tried on paper first. With a cause it starts a new image at once, and without one nothing would end it.

If the log lacks the record, or the source cannot be read five times running, the times are withdrawn as wrong, and the existing machinery copies the group. An outage of the other store
first counted among those five, so a few minutes of it lost the times for good. It is now waited out for an hour, in which a backup still copies from the cluster.

## What else had to know

| Reader | Without a change | Now |
|---|---|---|
| `history` | Folds without the catalog's help, and failed on the first update after the switch | Takes the fill's image |
| `verify`, and a backup's check | Passed with the source's objects gone | List or read the source too |
| Sizes, split points, large documents | Saw an empty collection | Add the source's, under the new UUID |
| A backup during an import | Would be done, and not restorable | Copies those groups |

Capped collections are always loaded, so a fill carries no order. With times from another cluster it could not.

## Not done

A restore of one small collection by files makes its shards write a whole base. A base that names the unchanged runs of the last one would avoid that, but the sweep assumes that a base names only its own chain's earlier slots.
