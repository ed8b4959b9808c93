# An undo could not follow its collection through `movePrimary` or a reshard

A model that wrote none of the code found this.

**How it showed.** An undo that either overtook failed half done. A second run and `--reverse` were refused, as was any undo of a span before the move.

**Cause.** Both give the collection a new UUID. The history, the keys in receipts, the marks of earlier undos and the live commands all held one.

**Fix.** The history takes the move as a migration of every document. Each UUID on each shard is a holder with a copy, and only the owner's copy counts, so the copying is no write.
A document that differs in the new copy is listed, as after a range's move. Keys keep the UUID in the undo's scope, so receipts and positions hold throughout.
The server refuses a command for the old UUID. The holder then gives up its lease, and its successor reads the log to a later horizon, which shows a moved copy or another collection.
Earlier undos are known by name as well, as one may have begun under a UUID from before the span.

**Not reused.** `NameHolders`, by which erasure follows a collection, also joins a load to its source, and knows a `movePrimary` only once the original is dropped. An undo must stop at the first,
and its horizon may come before the second. It shares the reshard's working name with it, and asks the DDL in flight for the rest.

**Cost.** Across a move, each chosen id is looked up on every shard under every UUID. An undo's summary has a new optional field, `overtaken`.
A `movePrimary` that keeps writes out for over two minutes can still fail a running undo, which can then be run again.

**Tests.** In `UndoAmidMovesIT`: `randomHistoriesAreFollowedThroughReshards`, `anUndoThatMovePrimaryOvertakesGoesOnAndIsReversed`, `anUndoIsReversedAfterMovePrimary`, and `anUndoThatAnotherCollectionOvertakesWritesNothingThere` for `$out`.
