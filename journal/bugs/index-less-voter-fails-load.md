# A voter that builds no indexes failed the load

Found by a model that wrote none of the code.

**How it showed.** A shard had a voting member with `buildIndexes: false`.

**Cause.** Beside one, the server refuses the commit quorum `majority`.

**Fix.** The quorum is then a number: a majority of the voters that do build.

That serves unsharded collections only. We named the quorum for the shard key's index too, and on 8.0.23 the restore then hung: the shard could not
persist the new collection's ranges, for the same reason, and kept trying. So a sharded collection is refused, with the member's name.

**Test.** `UnequalMembersIT.indexesAreBuiltBesideAVoterThatBuildsNone`.

**Second attempt.** The shard sends `createIndexes` for `lastmod` on its own `config.cache.chunks.*` with the default quorum whenever it stores ranges. Making that index
beforehand does not help: the server judges the quorum before it looks whether the index exists (`theServerRefusesItsDefaultQuorumEvenForAnIndexThatExists`). So no client
can shard a collection on such a shard. What is left is to take the member's vote away, which changes what a majority is, and so is the operator's decision.

**Third attempt.** Tried by hand on 7.0.34, 8.0.23 and 8.3.7, with no Cutline, on a collection that was sharded before the member got its vote.
`enableIndexBuildCommitQuorum` cannot be set: all three call it disabled. `shardCollection` of an empty collection does return on 8.0 and 8.3, so writing the ranges ourselves
looked possible. But `renameCollection` of the sharded collection had not returned after 12 s on any of them, nor had `_flushRoutingTableCacheUpdates`, while the primary
logged the quorum's error over 60,000 times. So even a finished staging copy could not be switched in, and the switch would hang after the point of no return.
