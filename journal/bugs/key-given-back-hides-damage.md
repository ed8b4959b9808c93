# A shard key that was given back hid a document from the next undo

Found by a model that wrote none of the code. No release had it.

- **How it showed.** One job changed a shard key, and a later one spoiled a price. Once the first was undone, `undo --field price` of the second reported nothing, and other undos said "deleted since". `restore --id` had the same effect.
- **Cause.** Cutline changes a key by a delete and an insert. Only the client's update shows that both are of one document, and it lay before what the undo read.
- **Fix.** Such an id is in doubt, and `SecondSurvey` has it read again from the start of the window. If that does not settle it, it is listed.
- **Not chosen.** Starting every read at the earlier undos' spans slows all second undos, and does nothing for restores.
- **Test.** `UndoAmidMovesIT.aDocumentIsFollowedWhenAnUndoOrARestoreGivesItsShardKeyBack`, and `UndoRulesTest.aDocumentThatARestoreMayHaveGivenAnOlderShardKeyIsListed`.
