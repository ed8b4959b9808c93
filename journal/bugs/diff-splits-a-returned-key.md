# `diff` showed a shard key that was given back as a delete and an insert

Found by a model that wrote none of the code. No release had it.

- **How it showed.** A client changed a shard key before `--since`, and an undo took that back. `diff` listed a deleted and an inserted document, and `changes --field` counted no update.
- **Cause.** As [for the undo](key-given-back-hides-damage.md): only the client's update shows that both keys are one document's.
- **Fix.** `ReturnedShardKeys` looks a delete and an insert of one id and time up in the earlier log, in batches. `diff`, `changes`, `find` and `history` read through it.
- **Cost.** A span with such a pair reads those ids from the start of the window. If the update has left the window, they stay two documents.
- **Test.** `UndoAmidMovesIT.aDocumentIsFollowedWhenAnUndoOrARestoreGivesItsShardKeyBack`.
