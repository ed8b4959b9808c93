# A plan promised documents that did not come back

Found by a model that wrote none of the code.

- **How it showed.** Another shard held the deleted ids. The plan had no conflict, and the result listed all as written since.
- **Cause.** The log names only documents that were written. The writer then took the one that it found for the deleted one's successor.
- **Fix.** The plan looks those ids up, and both give the true reason.
- **Left.** An undo still puts no document back beside another with its id. `restore --id` does.
- **Test.** `RandomUndoIT.tenantsThatShareIdsEndAsTheModelSays`.
