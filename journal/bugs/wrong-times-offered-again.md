# Withdrawn times came back when the floor moved

Found by a model that wrote none of the code, by letting `--retain` pass after the self-check had found a wrong document. Those times were offered again and restored the wrong value.

**Cause.** The copy that mends wrong history expires in the end, so any compacted base at the floor was taken for its heir, even one folded from the wrong history.

**Fix.** Only a base whose line began after the finding mends it. That also holds for a copy that compaction has sorted, which used to stop counting.

**Test.** `LinesTest.wrongTimesStayWithdrawnWhileTheFloorPassesThem` and `aCopyStillMendsOnceCompactionHasSortedIt`.
