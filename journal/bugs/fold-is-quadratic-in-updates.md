# The fold cost the square of a document's updates

Found by a model that wrote none of the code.

- **How it showed.** 400,000 increments of one document with 5,000 counters took 90 µs each to restore, on one thread.
- **Cause.** Every diff walked its document from the first field.
- **Fix.** After a few diffs the document is held as tables: see [the decision](../long-series-of-diffs.md).
- **Test.** `PostImageTest`. A wrong first version made objects for each diff, which `DocumentPiecesTest` caught.
