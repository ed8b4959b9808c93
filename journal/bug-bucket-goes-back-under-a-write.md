# A bucket that was put back under a write lost seconds that the oplog still had

Found by a model that wrote none of the code, by putting the bucket back while a log link was on its way to it.

**Cause.** The holder looked for its last link and then wrote the next. That one landed beyond a hole, and the log went on from it.

**Fix.** It looks again after the write. If the link before is gone and its own is still the tail, retention cannot be the cause, so it removes its link and gives up its turn. The successor reads the oplog from what the bucket has.

**Test.** `ChainTest.aLinkThatLandsInABucketThatHasJustBeenPutBackLeavesNoHole`.

A holder that dies between the write and the second look still leaves the hole, which the self-check withdraws.
