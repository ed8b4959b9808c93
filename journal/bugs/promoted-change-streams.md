# A change stream missed shards after a promotion

**How it showed.** On 8.3.7, with a promoted collection's entry taken out of `config.placementHistory`, a change stream gave one of two updates, which were on different shards.
There was no error. A promotion wrote no such entry. Its command was still hidden then.

**Cause.** A promotion writes the routing table itself, and left out the history that `shardCollection` writes beside it. A router of 8.3 aims a stream by that history.

**Fix.** `RoutingTable` writes an entry for each collection, before it lists the collection.

**Test.** `StandbyIT.itFollowsThroughFaultsAndGoesBackToBeforeADrop` checks the entry, and a stream of 40 inserts. The stream matters with `-Dstandby.version=8.3.7`.
