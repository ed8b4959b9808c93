# A rewind misled change streams

Found by a model that wrote none of the code, with mirrors that follow a stream. The cluster was right and the mirrors were not.

| What a mirror saw | Cause | Fix |
|---|---|---|
| No shard key in `documentKey` | The writes had no shard version | [They have one](../rewind-writes-as-a-router.md) |
| Only a `delete` for a live document | The rewind replaced an orphan, which the server logs as part of a migration | A versioned replacement passes over orphans, so the batch is deleted and inserted |
| An `insert`, and then the other shard's `delete` | Shards commit in any order | A task of its own deletes the surplus on every shard first |
| No shard key for a document whose `_id` is not first | Only `applyOps` stores it, which takes no shard version | A sharded collection with one is loaded, which invalidates the stream |

The extra task runs only for a collection on several shards whose key is not `_id`. An agent that does not know it could fail a
rewind after the first change, so a rewind is refused while one is running.

I expected the server to refuse a versioned replacement that changes the shard key. 8.0 accepts it within a shard, and logs it
under the old key, as it does a client's.

**Test.** `RewindAmidOthersIT.aChangeStreamSeesOrdinaryWrites` and `aChangeStreamSeesNoWriteWithoutItsShardKey`.
