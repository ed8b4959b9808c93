# A rewind missed a document that a migration left behind

Found by a model that wrote none of the code. Routers give a shard key that is all `MaxKey` to the last range, but a migration
copies only keys below the range's end. The document stays on the donor, unseen, and nothing is logged. A rewind found nothing to do.

**Cause.** A survey takes a key that no log names to be as it was.

**Fix.** If the last range has another owner than at the time restored, the old and the new owner each look for such a document. The
collection is loaded if either has one. The new owner counts because an old orphan there has become visible. Loading whenever the last
range has moved would be simpler, but the balancer moves it all the time.

**Test.** `RewindAmidOthersIT.aDocumentThatAMigrationLeftBehindComesBack`.
