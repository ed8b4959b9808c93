# `restore --id` failed on an array in the path of an earlier shard key

Found by reading, by a model that wrote none of the code.

- **How it shows.** A collection had been sharded by `to.zip`, and is by another key now. The live document has an array in `to`, and `--id` could not replace it.
- **Cause.** Documents are told apart by both keys. Cutline reads a path through an array as null, but the delete's filter entered the array, matched nothing, and
  was taken for a client's write that had come first.
- **Fix.** Only the key in force is queried by path. The other is compared by an expression that reads it as Cutline does.
- **The other way round.** A stored document with an array on today's key cannot go back. That failed cleanly in the server's words, and is now refused before the transaction.
- **Test.** `OnlyWhatIsNamedIT.anArrayOnThePathOfAnEarlierOrLaterShardKeyIsNoObstacle`.
