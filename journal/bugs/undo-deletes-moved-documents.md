# An undo deleted documents that had only moved

A model that wrote none of the code found this.

**How it showed.** With `--since` inside a migration from A to B, and a later move from B to C, `diff` called 10,500 documents inserted and `undo` removed them.

**Cause.** A document was looked up at the span's start only on the shards whose log named it, and on their direct partners in moves. A was neither.

**Fix.** It is looked up on every shard that moves connect. A change that appears with a move and no write is marked as such, and an undo lists it.

**Test.** `DocumentWritesIT.aRangeThatMovesOnFromTheMiddleOfAMigrationIsNoWrite` and `UndoRulesTest.aChangeThatOnlyAMoveMadeIsListedAndNotWritten`.

Failing on such a change was considered and dropped. A stray that was written straight to a shard does become visible with a move, and `diff` must agree with `get` on that.
