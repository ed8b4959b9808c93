# A cancelled restore kept nothing for its late member

Found by a model that wrote none of the code.

- **How it showed.** One shard had gone on without a slow member when the restore was cancelled. `delete` then took the restored time, and the member needed an initial sync.
- **Cause.** The pin for late members was made once every group was ready, though each group arms alone. The end of a failed restore dropped such pins too.
- **Fix.** Whatever the outcome, the restore pins for its late members before its own pin goes. If the store is away then, its own pin stays for as long as they build.
- **Test.** `TargetArchiveTest.aCancelledRestoreKeepsItsTimeForAMemberThatItHasLeft`.
