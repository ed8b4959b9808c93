# An undo said done after its leader had read a replaced primary

Found by a model that wrote none of the code.

- **How it showed.** A link broke with resets, a secondary was stepped up, and the old primary went on answering the leader for 10 s. Two documents that had swapped a unique value were neither undone nor listed.
- **Cause.** The leader asked each group for postponed documents with a plain read, and sealed only if there were some. Every other read of receipts follows a write that a majority has committed.
- **Fix.** It seals first. That costs one majority write in each group.
- **Test.** `UndoIT.theLeaderHasEachPrimaryCommitAWriteBeforeItAsksWhatWasPostponed`, which checks the order on one primary.
