# `find --since` hid a tenant's document that a load replaced with another's

Found by a model that wrote none of the code, by reading.

- **How it showed.** One tenant had an `_id` at T, and another had it when a load went back to T. Only the first was printed.
- **Cause.** A lone match on each side of the load was taken for one document with a new shard key, though no update had changed it.
- **Fix.** An earlier match goes on only under its own shard key, or through an update of that key which the next collection's log shows.
- **Cost.** If a load takes back a change of a shard key, both versions are printed, as nothing in the new collection ties them together.
- **Test.** `SearchIT.aLoadDoesNotTurnOneTenantsDocumentIntoAnothers`.
