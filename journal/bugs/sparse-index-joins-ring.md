# Beside a sparse unique index, one conflict kept swapped documents from being undone

Found by a model that wrote none of the code.

- **How it showed.** Ten pairs had swapped seats, and one other document had a true conflict. Up to all twenty were listed.
- **Cause.** Documents without the sparse index's field were taken to hold each other's null. That joined them into one ring, which is written or listed as a whole.
- **Fix.** An index is asked for holders only if the wanted document would be in it. A partial index had the same fault.
- **Test.** `UndoIT.anIndexThatLeavesDocumentsOutTiesNoneOfThemToAConflict`.
