# `--reverse` mixed two tenants' documents

Found by a model that wrote none of the code.

- **How it showed.** An undo had put one tenant's document in the place of another's. Its reversal gave the second a later write of the first.
- **Cause.** The undo's delete and insert have one time, so they read as an update.
- **Fix.** Only a client's update joins two shard keys. See [Which document is this](../which-document.md).
- **Test.** `UndoRulesTest.aReversalMergesAcrossShardKeysOnlyWithinOneDocument`, and `UndoAmidMovesIT.anUndoThatExchangesTwoTenantsDocumentsDoesNotMakeThemOne`.
