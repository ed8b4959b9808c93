# A restore by files failed if a database moved as staging was created

Found by a model that wrote none of the code.

- **How it showed.** One run divided by zero for 2 minutes. Others failed at `shardCollection`, in the fill, or with "something else dropped or moved a staging collection". No live data changed.
- **Cause.** Staging is created by commands straight to a shard, which does not ask whether it is still the home. A copy that was left there was filled and counted beside the real one.
  A step that failed while the move was running, or after its commit, saw no new version of the database, and so was not repeated. And a shard with nothing left to write had nothing to sample.
- **Fix.** `HomeMoves` waits for a running move before it compares versions. Every route creates staging again if a move has met it, after dropping that database's staging on all shards.
  An unsharded copy counts only in its database's home. A round of `MovedStaging` that meets another move is left to the next.
- **Wrong guess.** That the division was all. It only hid the rest.
- **Cost.** A read of each shard's running commands before and after staging is created, at each step by files, and once while writes are blocked.
- **Test.** `ShardsComeAndGoIT.andWhileItsStagingIsCreated`.
- **With a new leader,** a model that wrote none of the code found, the restore still failed: only the first had known the old home. A successor whose creation fails now discards all empty staging, and tries once more. It was shown with a proxy that holds the command. Three tries with a fail point left no stray copy, so `HomeMovesIT` tests only the second try, with a creation that is made to fail.
