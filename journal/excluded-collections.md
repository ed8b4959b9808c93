# Excluded collections

**Problem.** The operator excludes names, but the store holds collections by UUID. A rename or a change of the list gives a collection with some of its writes, which folds without
error and is wrong. The log's holder, the copier and the reader each learn of a change at another moment.

| Option | Why not |
|---|---|
| Leave it out of images only | The log still has a week of what the operator meant to keep out |
| Readers work it out from the list's history | They need every name that a UUID has had, which compaction forgets, and a cluster time at which each holder changed lists |
| End the epoch at each change | A gap and a full copy for adding one name |
| Note the holes in the log's state | Release 0.1.0 drops fields that it does not know, and the collection would look whole |
| A mark in each slice | 43,000 catalog versions a day for each busy collection, which every `get` would read |
| **Whoever leaves something out marks the catalog entry, once** | |

With the mark any list is safe for a reader, as it never looks at one. The mark is an option of the collection, because every release carries options through compaction.

**The one race.** A new image starts with a clean catalog, so a holder that has marked once and goes on dropping writes relies on the image marking too. That holds if both follow the
same list. So the holder reads the list from the store before each slice from which it left something out, and reads the oplog again if it changed. The copier reads it before a fresh no-op and again
once the log has passed the image, and starts again if it changed. A rename ends a mark's standing. While an operation runs each slice is marked, in case an older agent is copying.

**What a restore spares** is decided once, by the command, and is part of its scope. So the routes needed no logic of their own. Two things did not follow from that: a whole restore would have dropped a database's
view table, and with it the view of an excluded time series; and a rewind would have trusted the log across a time of exclusion. Both were found by reading, and `ExclusionIT` has a time series and such a rewind.
