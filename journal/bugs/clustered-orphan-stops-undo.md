# An undo did not get past an orphan in a clustered collection

Found by a model that wrote none of the code.

**How it showed.** The document was listed as "another document now holds its unique value", and there was no such document.

**Cause.** A duplicate `_id` was known by the index that the server's message names. A clustered collection has none. `restore --id` had its own copy of that test.

**Fix.** Both ask `ServerErrors.isOfId`.

**Test.** `ServerErrorsTest.aDuplicateIdIsKnownInAClusteredCollectionToo`.
