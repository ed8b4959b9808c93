# A shard that joined during an undo made it fail, and blame a gap

Found by looking for [the rewind's mistake](database-moves-to-a-new-shard.md) elsewhere.

- **How it showed.** The undo wrote every document, and then failed with "the log has a gap", though the new shard held nothing.
- **Cause.** At its end an undo searches every shard's log for ids that it put back beside a client's. A new shard gets no image while the undo holds the lock, so its log cannot be read.
  The same stopped every undo that had to read the log again: after a takeover, for postponed documents, for further collections, or when its collection moved there.
- **Fix.** A new shard came with none of the undo's collections, so its log needs no image. `NewShards` gives it an empty one, in memory. A new shard whose log nobody keeps is left out, unless it owned some of them.
- **Wrong guess.** That seemed to be all. The undo then wrote on the new shard and counted nothing there, as the leader had listed the shards once. It lists them again before it reads receipts.
- **Not chosen.** Taking the image beside the undo needs two operations under one lock. Reading only the live oplogs cannot follow a collection to a new UUID.
- **Limit.** If a shard gets some of the documents and has no agent, the undo waits 2 minutes for one, and then stops and says so. Only an agent of that shard can store its log. `ShardJoinsAnUndoIT.evenIfThatShardGetsNoAgent` is expected to fail.
- **Test.** `ShardJoinsAnUndoIT.anUndoOfUpdatesGoesOnWhenAShardJoins`, `andWhenItsCollectionMovesThere` and `soDoesOneThatPutsBackDocumentsOfSeveralCollections`.
