# `changes --bad` counted ids

Found by a model that wrote none of the code.

- **How it showed.** With two tenants damaged in turn, it counted half of the documents, and its `undo` line ended before the second tenant's damage.
- **Cause.** It kept one first match for each id.
- **Fix.** It keeps one for each document.
- **Test.** `UndoAmidMovesIT.anUndoThatExchangesTwoTenantsDocumentsDoesNotMakeThemOne`.
