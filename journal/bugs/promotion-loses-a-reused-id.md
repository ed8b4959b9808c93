# A promotion lost a document whose id had once been erased

Found by a model that wrote none of the code.

- **How it showed.** An id was deleted, forgotten and used again. Then its database was dropped. A promotion to the last good time succeeded without the new document.
- **Cause.** The standby deleted every erased id from a dropped collection's copy, whatever times the erasure covered.
- **Wrong guess.** That a promotion uses such a copy only by going back past the drop, which looks those ids up again. A time inside `dropDatabase` lies after the shard's own drop, and takes the copy as it is.
- **Fix.** An erasure applies only if it covers the time that the copy holds.
- **Test.** `StandbyFaultsIT.aDroppedCollectionsCopyKeepsALaterDocumentWithAnErasedId`.
