# A `movePrimary` of a database with a sharded collection denied a partial rewind its undo

Found by a model that wrote none of the code.

- **How it showed.** The result said "It cannot be undone exactly, as clients began to write", though none had.
- **Cause.** The move creates each sharded collection on the new primary, in an entry like a client's. It keeps its UUID, so [`Copies`](move-taken-for-a-client.md) did not know it.
- **Fix.** A `create` is passed over if `config.collections` had its UUID at the time for undoing. For a collection that the restore has dropped since, that takes a snapshot
  read. Once the config group's history is too short for it, the result still offers no exact undo.
- **Test.** `NewUuidIT.aMoveOfADatabaseWithShardedCollectionsLeavesAPartialRewindItsUndo`.
