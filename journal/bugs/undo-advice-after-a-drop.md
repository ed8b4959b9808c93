# After a drop, an undo of several collections gave advice that was refused

Found by a model that wrote none of the code.

- **How it showed.** The result said to run it again, or to reverse it with `'*'`. Both were refused.
- **Cause.** Only an undo of one collection looked for a drop.
- **Fix.** The summary names the collections that are gone, and both commands get an `--except` for each.
- **Test.** `UndoAmidMovesIT.theAdviceAfterADropLeavesThatCollectionOut`.
