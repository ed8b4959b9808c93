# `--id` with a shard key did not follow the document

Found by a model that wrote none of the code.

**How it showed.** The old document came back beside the changed one. Undoing an `--id` did nothing once a client had changed the key.

**Cause.** The log was asked only for a bare id, and an undo names its documents with their keys.

**Fix.** Every key is followed. One that had no document at the time is followed from its first insert.

**Test.** `OnlyWhatIsNamedIT.aDocumentThatIsNamedWithItsShardKeyIsFollowedToo`.
