# How a standby knows that the store still has its history

## The problem

If a source's disks and its bucket are put back together, its log goes on with no gap, and with another history. A standby that has applied the lost one
would be promoted to a mixture. Each step checked the newest link that it had seen, but took a missing link for compaction's work, and any link in another store
for a copy's. So a pause, a long load or `resume --from` was enough to hide it.

## Options

| Option | Why not, or why |
|---|---|
| Load anew whenever the link is gone | Compaction deletes it within minutes, so a seed that takes hours would never end |
| The link's token and holder, or the term's number | All three go back with the disks, and can come out the same again |
| Look up the newest applied change in the layers | No new field. But an idle shard's last change expires, and a seed applies none |
| An id for each turn of the log's holder | Agents restart more often than primaries change, and a move to a copy of the store would look like another history |
| **The hash of each term's first entry** | Chosen. Disks that are put back elect a primary, whose first entry has the time of day in it. Two logs of one oplog list the same terms, wherever their slices are cut |

Each link lists the last 32 terms, and a mirror saves the one at the time that it moves to. The link is still tried first.
If it is gone, the mirror forgets all that it has cached, and the term decides.

## Limits

Terms show nothing after more than 32 elections, while a release that lists none keeps the log, or when snapshots of a whole group's memory are put back.
So a mirror also saves [the log's last change](bugs/standby-misses-memory-snapshots.md).

## Tests

`LogWitnessTest`, `SlicerTest.itListsWhereEachTermBeginsAlsoWithinASlice`, and on real servers `StandbyChangesIT.afterALongPauseItNoticesDisksAndABucketThatWerePutBackTogether`.
