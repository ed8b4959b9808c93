# A new document under a forgotten id counted as erased

Found by a model that wrote none of the code.

- **How it showed.** With a `--since` before the `forget`, `diff` and `find` left it out, and `undo` left it damaged and unlisted.
- **Cause.** Readers of a span asked by id alone.
- **Fix.** `ErasedDocuments` keeps each id's last erased time, and they ask for each version. `undo` follows the writes before and after that time as two documents.
- **Test.** `ForgetIT.readersOfASpanKeepALaterDocumentWithTheSameId`.
