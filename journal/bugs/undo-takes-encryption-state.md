# A pattern's undo took back the state of Queryable Encryption

Found by reading, by a model that wrote none of the code.

- **How it showed.** `undo 'vault.*'` removed what the span had inserted into `enxcol_.cards.esc`. The encrypted collection is excluded from the backups, so it kept its documents. No encrypted query was run.
- **Cause.** Those collections look like any other in the catalog.
- **Fix.** A pattern passes over them, and an undo that names one is refused.
- **Its like.** [A restore](restore-takes-encryption-state.md) did the same.
- **Test.** `UndoIT.theStateOfQueryableEncryptionIsNotUndone`.
