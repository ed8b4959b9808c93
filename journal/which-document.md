# Which document is this

A server keeps an `_id` unique only within a shard. Readers that each had their own idea of a document mixed tenants up, so `DocumentNumbers` now decides for all of them.

- **A document is its id and its shard key.** The holding shard would do too, but a range move changes that, and leaves the key.
- **Only a client's update changes the key.** On one shard that is logged as an update. Across two it is a delete and an insert in one transaction. Equal times prove nothing, as shards share them.
- **Cutline can give a document back a key that it has had.** So a reversal reads the log from the start of the undo's own span, and `restore --id` all of it if the trail is lost. So does an undo, for just the ids under which Cutline put in a key that it has not seen.
- **An undo keeps one result for each id.** Its receipts and lists go by id, and agents of two releases share them. If two documents under one id need writes, the id is listed, unless one takes the other's place.

A client's transaction that deletes on one shard, and inserts the same id on another, looks exactly like an update and is read as one.

My first try found no such transaction: both shards log equal records of it, and the sorter kept one. The seeded histories on a real cluster showed that.
