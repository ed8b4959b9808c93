# One undo whose filter raised an error made every later undo of that span fail

Found by a model that wrote none of the code.

- **How it showed.** `--bad` with `$size` in `$expr` met a document without that array, and the undo failed, rightly. The corrected line then failed with the same error.
- **Cause.** To know which write an earlier undo took back, its `--bad` was run again on every write of its span.
- **Fix.** It is run only on the documents that the log shows that undo to have written. The answer is used for no others, and the undo got past those.
- **Test.** `UndoIT.aFilterThatRaisedAnErrorStopsNoLaterUndo`.

Leaving out undos that failed would be wrong: one may have written many batches before it met the odd document.
