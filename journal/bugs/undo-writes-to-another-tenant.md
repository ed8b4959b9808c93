# An undo wrote into another tenant's document

Found by a model that wrote none of the code.

- **How it showed.** One tenant saved its documents while another's were undone. Under shared ids it received the other's old values, and the damage stayed.
- **Cause.** The writer took any shard's write under an id for the chosen document's latest state, and went where that state lived.
- **Fix.** A write counts only if the oplog names the document's shard key. The transaction merges only with a live document of that key.
- **Not chosen.** Going by the shard that logged it needs the routing table of each past moment.
- **Test.** `WriteBacklogTest.anotherTenantsWritesUnderTheIdAreNotItsOwn`.
