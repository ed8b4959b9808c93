# Old disks brought back an exclusion that had been ended

Found by a model that wrote none of the code.

- **How it showed.** A cluster on disks from before an `--include` fell back on a copy. The collection was excluded again, so a restore left it alone and its writes were not backed up. With no move, `status` named an exclusion that no agent followed.
- **Cause.** On a move, `init` always took the cluster's list for the later one. Old disks that went on unaided kept their copy of the list.
- **Fix.** The store's list wins if it has a higher number than the cluster has seen, and its log ends after the cluster's rules were written.
- **Test.** `StoreRecordsTest.oldDisksTakeTheExclusionsOfACopyThatHasGoneOnButNotOfAStoreThatWasLeft`.
- **Not chosen.** The log's end alone: a long run of `copy` can have a later log than list.
- **What is left.** Disks from before a move name the store that was left, which has no mark, as `init` may be unable to write there. The other store loses nothing.
