# `undo --deletes` left a document out without a word

Found by a model that wrote none of the code. It was never released.

- **How it showed.** Two tenants' documents had one `_id` in turn, and both were deleted in the span. The second came back, and the first was not listed.
- **Cause.** Each delete took the place of the one before.
- **Fix.** If the shard key changed in between, the id is a conflict, and `--where` chooses.
- **Still open.** If the span spoiled a field and then deleted the document, `--deletes` brings it back spoiled, and a later `--field` of that span finds nothing: at the span's end there was no document.
- **Test.** `UndoRulesTest`, with an expected failure for the second.
