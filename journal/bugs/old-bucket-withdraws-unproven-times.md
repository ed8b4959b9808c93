# An old bucket lost times that the oplogs held

The checker showed it, run by a model that wrote none of the code. It is open.

- **How it showed.** Seed 2's `old_bucket` step put the bucket back to before a full backup that was 32 s old. A minute was withdrawn and a shard was copied again, which breaks `KEPT` and `HOURLY`.
- **Cause.** It is the cost of [noting unproven copies](move-loses-full-copy.md). A store fault had kept compaction from comparing that image with the log.
- **Why it is not fixed.** The image is gone, so nothing can tell one that agreed with the log from one that held a standalone member's changes. Offering the times would restore wrong data in the second case.
  A backup that waited for the comparison would close the gap, but would read the whole group back from the store before it is done.
- **Test.** `UnprovenCopiesTest.norIsOneThatWasLostBeforeItCouldBeCompared`, expected to fail. The checker's rule is unchanged.
