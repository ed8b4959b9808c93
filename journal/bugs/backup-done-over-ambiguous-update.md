# Backups said done while an ambiguous update made a collection unrestorable

Found by a model that wrote none of the code. It is the rest of [an earlier bug](one-odd-update-among-many.md).

**How it showed.** If the log had no time to look at such an update, every later backup was done and was refused for that collection, until a sample or a compaction happened to meet the document.

**Cause.** Nothing recorded that the look had been left out.

**Fix.** The log's state lists those times, by collection. The fold needs no server to tell whether a diff is ambiguous, so `selfcheck/AmbiguityCheck` folds just those documents from the store.
The self-check does so in each round. In a backup each group does so up to its log's end, and the leader for the last seconds up to the cut. A finding withdraws the collection and has the group copied, in the same backup.

**Cost.** One optional field in the log's state, and one more read of the log's tail for each group in a backup. After a backlog, up to two more reads of the collections that it updated.
An agent of 0.2.0 that takes the log drops the list.

**Test.** `BackupJobTest.anAmbiguousUpdateThatTheLogPassedOverHasItsGroupCopiedByThatBackup` and the three after it, `TailIT.oneThatItCannotLookAtIsNoted`, `OrdinaryWritesIT`.

| Not chosen | Why |
|---|---|
| Copy the group whenever a look was left out | Every store outage of five minutes would cost a full copy, for documents that almost no cluster has |
| Fold in the log's holder | It is behind already, and a gap loses more |
| Read the document as it is now | After `$unset` a document that repeated the field looks regular. Finding out needs the fold, and by then its slice is stored |

**What cannot be had.** Two different results have the same oplog entry. Once the snapshots are gone and the document has changed again, no server and no store holds what it was in between.
