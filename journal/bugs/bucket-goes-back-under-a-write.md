# A bucket that was put back under a write lost seconds that the oplog still had

Found by a model that wrote none of the code, by putting the bucket back while a log link was on its way to it.

**Cause.** The holder looked for its last link and then wrote the next. That one landed beyond a hole, and the log went on from it.

**Fix.** It looks again after the write. If the link before is gone and its own is still the tail, retention cannot be the cause, so it removes its link and gives up its turn. The successor reads the oplog from what the bucket has.

**Test.** `ChainTest.aLinkThatLandsInABucketThatHasJustBeenPutBackLeavesNoHole`.

**A holder that dies between the write and the second look** left the hole, and so did a seal that was on its way. So the next holder of a log looks too, before and after it seals
(`log/LogHole`, `LogHoleTest`). It removes only seals and one link, and none that compaction has merged or a done backup needs. `HistorySimulation` no longer excuses a write that was under way.
It still excuses a sweep whose deletions land in the old bucket: no store offers a delete that is conditional on another object.
