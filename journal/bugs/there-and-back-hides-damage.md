# Two updates of a shard key in one transaction hid a document from an undo

Found by a model that wrote none of the code. No release had it.

- **How it showed.** A transaction took a document to another shard, and back under a third key. `undo --field` left its damage, with no conflict.
- **Cause.** The first shard logs a delete and an insert, as for two tenants. The transaction's record was consulted only if the document ended on another shard.
- **Fix.** It is consulted for that insert too. If a second document has the id the record proves nothing, and the id is listed.
- **Test.** `UndoAmidMovesIT.aDocumentIsFollowedToAnotherShardAndBackInOneTransaction`.
