# `restore --id` removed another tenant's document

Found by a model that wrote none of the code.

- **How it showed.** After an undo had exchanged two documents, a restore of one by its full key deleted the other. `diff` called them one.
- **Cause.** `history` and `diff` each knew that a rewind can exchange documents. Neither knew it of an undo.
- **Fix.** The reader of the log decides it, for all of them. See [Which document is this](../which-document.md).
- **Test.** `UndoAmidMovesIT.anUndoThatExchangesTwoTenantsDocumentsDoesNotMakeThemOne`.
