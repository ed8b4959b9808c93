# A deferred index went to the earlier holder of its collection's new name

Found by a model that wrote none of the code.

- **How it showed.** With the agents stopped, the collection was renamed over one in another database. A restore to before that gave the other collection the index.
- **Cause.** The deferral that was passed on kept its first start, and at earlier times only its name leads anywhere.
- **Fix.** It begins when the collection got that name.
- **Test.** `DeferredIndexesIT.itDoesNotGoToTheEarlierHolderOfItsNewName`.
