# A standby's late `dropDatabase` could reach live data

Found by a model that wrote none of the code.

- **Cause.** A promotion went ahead of an [unanswered drop](standby-meets-another-letter-case.md) whose member could not be asked. That member may only be frozen or cut off, and return with the connection open.
- **Fix.** Every promotion is refused until that member answers, or has left its replica set. A shard's holder clears ended drops while it follows, so an old one cannot stop a later promotion.
- **A frozen sender** is [killed](frozen-sender-holds-up-a-standby.md). I found no way to close another client's idle connection, and the command takes no UUID, transaction or token.
  Tried on 8.0: it refuses a `txnNumber`, a plain replica set refuses a `databaseVersion`, and nested in a second `applyOps` behind a token it aborts the server.
- **Tests.** `StandbyNamesIT.aDropThatMayWaitAtAnUnreachableMemberStopsEveryPromotion`, and the expected failure `aFrozenSenderOfADropHoldsUpNoPromotion`.
