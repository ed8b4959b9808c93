# A document's value reached the events

Found by a model that wrote none of the code.

- **How it showed.** A restore met a unique index, and a login that may read no documents saw the clashing value in `cutline events`.
- **Cause.** The server's text was stored as it came.
- **Fix.** The quoted key is cut from it, unless it is an `_id`.
- **Test.** `ServerErrorsTest`.
