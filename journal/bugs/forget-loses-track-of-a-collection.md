# `forget` lost track of a collection, and said nothing

Found by a model that wrote none of the code.

A restore brought the document back in three ways.

| After | Cause | Fix |
|---|---|---|
| A promotion, from the source's store | Only restores recorded origins | A promotion records them, for each store that it followed |
| A rename and a move, from a backup with `--keep` | Renames were recorded only once the kept list had a backup, and by then their log had gone | They are always recorded |
| Two renames between databases within 2 s | Either drop could be the first one's source, so neither counted | A drop that alone explains one rename is no candidate for another. Such a rename is now followed forwards too |

- **The kind.** A doubt counted as "unrelated", since a wrong guess would erase a stranger's document. `NameHolders.possibleRelatives` now gives the doubts.
  If one of those collections has one of the ids, `forget` records what is sure, names the rest and fails.
- **Also.** An undo point loses the id under any name that the collection has had.
- **Not chosen.** A refusal would never end where only a stranger has that id.
- **Left.** `restore --from` still goes by the name alone, with a warning, if it cannot read that store's catalogs at other times.
- **Tests.** `NameHoldersTest`, `RenameRecorderTest`, `ForgetIT.itClearsAnUndoPointFromBeforeARename` and `StandbyIT.itHeedsErasuresAndExclusionsAndStartsItsOwnBackups`.

## Again, after a rename that no record had

Found by a model that wrote none of the code. After a kept backup, a rename and `movePrimary`, `forget` exited with 0 and the document came back.
The move's creation and drop were on record, so nothing was in doubt, but no name connected them.

| The rename was missing because | Fix |
|---|---|
| Its shard was removed before the hourly recording | The leading group records for removed shards |
| It was older than the store, though not than a copy | Only a full row loses records |
| It fell into a gap, or expired under 0.3.0 | A drop is recorded with the name that the stored catalog gives it |

- **Doubts.** Half of a possible move is now one: in one database, towards another shard. A drop whose name nothing shows is not recorded.
- **Not chosen.** A doubt for every creation before a drop would fail `forget` in ordinary use.
- **Cost.** The recorder reads the catalog once in a round that has such a drop. Every cluster's rows can now grow to their 10,000 entries.
- **Tests.** `RenameRecorderTest`, and `NameHoldersTest.halfOfAMoveRaisesADoubtButAnOrdinaryDropOrCreationDoesNot`.

## And where only another store has the original

Found by reading the fix above. `forget` reads the cluster's own store alone, so it had no doubt about an original that only a copy, or a store that was left, still had.

- **Fix.** After a gap in the log, each collection that only one side of the gap has is recorded. A possible original that lived at a time which such a store may hold is a doubt, and `forget` accepts its last name. `copy` reports its oldest time for this.
- **The reverse.** Where a name's last holder has no known drop, its next holder was taken for its copy, even if that one's creation was on record. A stranger's document could be erased. That is now a doubt too.
- **Not chosen.** Guessing at the restore, which can read the copy: a wrong guess leaves a stranger's document out.
- **Cost.** Two catalogs are read for each gap. A store that was left is not read, so it counts even when it is empty.
- **Tests.** `ErasureSubjectTest`, `RenameRecorderTest.whatOnlyOneSideOfAGapHasIsRecorded` and `NameHoldersTest.withoutTheDropANameThatIsUsedAgainIsOnlyInDoubt`.
