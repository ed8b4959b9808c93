# A restore showed erased documents, and some returned for good

Found by a model that wrote none of the code.

- **How it showed.** Clients and change streams saw them between the switch and their deletion. After a load and a rename, `forget` missed the old collection altogether.
- **Cause.** A restore was exact first and deleted them afterwards. An erasure named only the UUIDs that had had the typed name.
- **Fix.** Every route reads `ClusterAt.leavingOut` the erasures, and the step that deleted them is gone. `NameHolders` adds the collections that a load or a reshard replaced. It looks only backwards, and not past a collection that was created empty: rotated collections share names and ids, and are not one another's documents.
- **Test.** `ForgetIT.noRestoreWritesThemAndEachSaysSo` and `itFollowsACollectionThatWasLoadedAndThenRenamed`.
- **Cost.** A restore by files loads a collection that had an erased document at that time. The log has files as all of their source, so later backups would hold the document again. A list of ids in the fill would avoid that, but earlier releases would misread it, and it would outlive the erasure.
