# An update of a shard key, during a reshard or another restore, was taken for two documents

Found by a model that wrote none of the code.

- **How it showed.** `undo --field` passed over the damage, and listed nothing. A plain undo brought back documents that clients had deleted later. `diff` showed deletes and inserts.
- **Cause.** During a reshard, a shard logs a delete and an insert for an update that changes the document's future shard. Only such a pair on two shards counted as an update. And no replacement counted during any restore, as it might be a rewind's.
- **Fix.** On one shard the pair counts if a reshard was running, the two differ in the coming key, and the transaction is not Cutline's. A replacement counts during a restore too: a rewind now replaces only a document with the same shard key. `--bad` with `--field` lists a pair that cannot be told because of a twin.
- **Wrong guess.** That a shard refuses a replacement by `_id` alone which changes the shard key. `SearchIT` showed that it does not.
- **Not chosen.** Listing every pair under `--field` would still revive deleted documents.
- **Cost.** During a reshard, [an id that is handed over](handed-over-id.md) on one shard can look like an update too. So can an earlier release's rewind that put one tenant's document in the place of another's on one shard, unless its log has no record of transactions. A rewind's replacements have a longer filter where the shard key is not `_id`.
- **Test.** `UndoAmidMovesIT.anUpdateOfTheShardKeyDuringAReshardIsFollowed` and `aReplacementWithANewShardKeyIsFollowedWhileAnotherCollectionIsRestored`, `UndoRulesTest.whatMayBeAnUpdateBesideATwinIsListed`.
