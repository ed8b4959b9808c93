# Expiry made a partial restore block the cluster

Found by a model that wrote none of the code, in the change that [brought in the block](../blocking-a-partial-restore.md).

**How it showed.** No client wrote to the collection, but its TTL index deleted documents, and writes to other databases failed during the switch.

**Cause.** The oplog does not mark expiry's deletes, so they passed for a client's.

**Fix.** A delete outside a session is no reason to block. It is in no transaction, and if one falls in the switch the result still says that the undo is not exact.

**Test.** `PartialSwitchIT.expiryDoesNotMakeItBlockWrites`.
