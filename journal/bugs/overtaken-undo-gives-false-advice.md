# An undo that `movePrimary` overtook gave advice that could not work

A model that wrote none of the code found this.

**How it showed.** The undo failed half done, and advised a second run or `--reverse`. Both were refused.

**Cause.** `movePrimary` and a reshard give the collection a new UUID, and an undo reads the history of one.

**Fix.** Of the advice only. The result asks the router whether the name is still that collection. If not, it gives the `restore --as` that shows the documents as they were.

An undo now [follows such a copy](undo-lost-its-collection-to-a-new-uuid.md), so the advice is for a drop, a rename, `$out` and a load, and the log decides it.

**Test.** `UndoAmidMovesIT.anUndoThatAnotherCollectionOvertakesWritesNothingThere`.

Two other leads were no bugs. An interrupted commit is settled by the next holder's seal, whether or not it took effect (`anInterruptedCommitCountsOnce`).
And a change stream shows a moved document's insert before its delete for a client's transaction too, though it did not for a lone update.
