# A resharding took a rewind back

Found by a model that wrote none of the code. `reshardCollection` or `moveCollection` began after a partial rewind's last check. The
rewind reported success, and minutes later the new copy, which had none of its writes, took the collection's place.

**Cause.** A donor forwards only writes that carry a shard version, and nothing looked for a resharding after the first live change.

**Fix.** The writes now [carry the version](../rewind-writes-as-a-router.md). That covers documents, but not indexes, held expiry times or
`applyOps`. So the resharding is also aborted after the rewrite, with the migrations. If it cannot be, the leader waits, and the next
survey finds a new UUID and loads the collection.

Aborting a `moveCollection` takes an action that 7.0 refuses in a role, so the agents' role includes the built-in `enableSharding`,
which has whichever of them the server knows.

**Test.** `RewindAmidOthersIT.aReshardingThatBeginsDuringAPartialRewindDoesNotOutliveIt`.
