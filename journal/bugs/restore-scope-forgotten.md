# After 200 restores, `--deletes` passed over clients' deletes

Found by a model that wrote none of the code.

- **How it showed.** Deletes that had run beside a partial restore of another database stayed, unlisted, once 200 `restore --id` had followed.
- **Cause.** Only its undo point holds a restore's scope, and the oldest points were dropped. Without one, every write of that time counts as the restore's.
- **Fix.** The limit holds only for restores of single documents. Each other partial restore keeps its small row.
- **Test.** `UndoIT.theScopeOfAPartialRestoreOutlastsManyRestoresOfSingleDocuments`.
