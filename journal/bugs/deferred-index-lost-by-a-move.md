# A restore could silently lack a deferred index

- **How it showed.** In reading the code. A deferral named its collection by UUID, which a resharding, a `movePrimary` or `$out` changes. An agent passed it on at its next look, but only to a collection that was still there, and only within 15 minutes.
  So if the cluster was lost or the collection dropped first, a restore to a time after the move had no such index, and said nothing.
- **Fix.** A deferral whose UUID is gone at the restored time holds for the collection of its name. An agent that finds a stranger under that name ends the deferral just before it came. If the oplog no longer says, the namesake gets the index, which is never unique.
- **Name and UUID both.** A rename into another database changes both, so the index was still lost. `past/Heirs` follows a collection through the stored log whenever its recorded name no longer leads to it.
- **Test.** `DeferredIndexesIT.itFollowsItsCollectionAndEveryReaderOfThatTimeKnowsOfIt`, and `ClusterAtIT.aDeferredIndexFollowsItsCollectionIntoAnotherDatabase`.
