# An `_id` that a transaction hands to another tenant is taken for a change of shard key

Found by a model that wrote none of the code. It is open, and no reader of the oplog can fix it.

- **How it shows.** One transaction deletes tenant 0's damaged document, and inserts tenant 1's under that `_id` on another shard. If the new one has the damaged value too, an undo gives it tenant 0's old value.
- **Cause.** A router carries out an update of a shard key as just such a transaction.
- **Tried.** Both shards' oplogs were compared for a retryable update, `findAndModify`, an update and a replacement in a transaction, and a delete with an insert. Each gives one prepared `d` and one prepared `i` in the client's own session, with the same fields.
- **Not chosen.** Following no document across shards would have `--deletes` put a second copy beside each one that changed its key, or list them all. Judging by how alike the two are fails both ways, as an update may change every field, and two tenants' documents may differ in the key alone.
- **The other way round.** If the transaction that moves a document also inserts or deletes its twin, nothing says which two of the three entries are the update. None are paired: `find --since` lists the earlier version too, `changes --bad` counts an insert, and an undo lists the id.
- **During a reshard** a shard logs a delete and an insert for an update that changes which shard the document will go to. Any such pair with two values of the coming key was taken for an update, and an undo gave the new tenant the old one's price.
  `Reshards` now looks both up in the coming ranges. Where those differ, it is the case above: `UndoAmidMovesIT.anIdThatIsHandedOverOnOneShardDuringAReshardIsAnotherDocument` has the other.
  At first only the states before and after the transaction were compared, so an undo missed a document that went across the coming ranges and back. A model that wrote none of the code found that. Every inserted state now counts: `UndoAmidMovesIT.butOneThatATransactionTakesAcrossTheComingRangesAndBackIsUpdated`.
- **Test.** `UndoAmidMovesIT.anIdThatATransactionHandsToAnotherTenantIsAnotherDocument` and `aDocumentIsFollowedWhenItsTransactionInsertsItsTwin`, expected failures.
