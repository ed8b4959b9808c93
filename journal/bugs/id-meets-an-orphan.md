# `--id` failed with a raw duplicate key error

Found by a model that wrote none of the code.

**How it showed.** The document's new range had migrated, and its old shard still held the orphan.

**Cause.** A router deletes no orphan, and the insert collides with it.

**Fix.** At first a refusal that named the cause, which left the operator to wait 15 minutes. Now `OrphanDeletion`, which was written for `undo`, deletes that one
orphan if the shard has scheduled it anyway, and the transaction is tried again. Any other document with the id is still refused.

The first form deleted one orphan for each try, and 300 of them outlasted the 2 minutes. Another model found that. Now the first collision deletes those of all the documents.

**Test.** `manyOrphansCostOneMoreTry`, `OnlyWhatIsNamedIT.anOrphanInTheWayIsDeleted`, and `anotherTenantsDocumentInTheWayIsNotTakenForAnOrphan`.
