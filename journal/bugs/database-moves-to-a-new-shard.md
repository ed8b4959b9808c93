# A database that moved to a new shard left a rewind mixed and blocked

Found by a model that wrote none of the code.

- **How it showed.** A shard joined during a rewind, and a client moved a database to it. The rewind failed with "something else dropped or moved a staging collection",
  though nothing had. After the rewrite had begun, that left the cluster dirty.
- **Cause.** The moved collections have to be loaded, and unsharded staging lies on the database's primary shard. Only the shards that a restore began with have a holder in it, so nothing filled that staging.
- **Fix.** The leader fills it over the network, after its own part (`JoinedShards`). It keeps that progress in its lease under a task name for each such shard, so a successor goes on,
  and the sums and the watch over staging take it in like any group's. A load gains the same. The refusal for a shard that joins before the block now names that cause.
- **Cost.** One small read of `config.databases` wherever the leader sums up a fill. The database's sharded collections are loaded too, as the new shard's catalog is not in the log yet.
- **Not chosen.** Adding the shard to the restore: it may have no agents yet, and the rewind would wait for them with writes blocked. Moving the database back: that overrules the operator, and copies it once more.
- **Test.** `ShardsComeAndGoIT.orADatabase` and `aRewindGoesOnWhenADatabaseMovesToANewShardBeforeTheBlock`.

## A restore by files

- **Cause.** A `movePrimary`, to any shard, replaces unsharded staging by copies with new UUIDs. The watch and the sum of marks both took that for a client's change.
- **Fix.** `DatabaseHomes` notes each database's version at the start. Groups leave out what has moved since, and the leader then has it loaded, in rounds (`MovedStaging`).
  The rest is held to the marks that each group noted before it filled anything (`CreatedCopies`). A shard that loses a database during its restarts gives up its files.
- **Wrong guess.** That `JoinedShards` only had to be called. It fills empty staging, and these copies are full and unverified.
- **Cost.** A read of `config.databases` at each step, and two of them while writes are blocked.
- **Test.** `ShardsComeAndGoIT.soDoesARestoreByFiles` and `alsoBeforeTheMembersHaveTakenTheirFiles`.
