# A shard that joined during an undo made it fail, and blame a gap

Found by looking for [the rewind's mistake](database-moves-to-a-new-shard.md) elsewhere.

- **How it showed.** The undo wrote every document, and then failed with "the log has a gap", though the new shard held nothing.
- **Cause.** At its end an undo searches every shard's log for ids that it put back beside a client's. A new shard gets no image while the undo holds the lock, so its log cannot be read.
- **Fix.** That search is left out if no document was put back, and the new shard owns no range of the collections. Otherwise the failure now names the shard.
- **Not covered.** Those other undos, and any that must read the log again after the shard joined: after a takeover, for postponed documents, or for further collections. They stop, and can be run again once the shard has its image.
  Going on would need the image to be taken beside the undo.
- **Test.** `ShardsComeAndGoIT.anUndoOfUpdatesGoesOnWhenAShardJoins`, and `andWhenItsCollectionMovesThere` for what is open.
