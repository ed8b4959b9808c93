# An old bucket lost times that the oplogs held

The checker showed it, run by a model that wrote none of the code.

- **How it showed.** Seed 2's `old_bucket` step put the bucket back to before a full backup that was 32 s old. A minute was withdrawn and a shard was copied again, which breaks `KEPT` and `HOURLY`.
- **Cause.** It is the cost of [noting unproven copies](move-loses-full-copy.md). A store fault had kept compaction from comparing that image with the log.
- **What does not work.** Once the image is gone, nothing can tell one that agreed with the log from one that held a standalone member's changes. A backup that waited for the comparison would read the whole group back from the store before it is done.
- **Fix.** The doubt is settled when the image is made. It is not noted if one member copied all of it, that member has been up since the last copy, nothing was ever excluded, and no check had asked for it.
  Reading `local.startup_log` would clear ordinary restarts too, but needs another privilege, and misses a member that was synced from a changed one.
- **What it rests on.** Those times are then as good as an hourly backup's: a fault of the fold that only the lost image would have shown is left to the self-check.
- **Test.** `UnprovenCopiesTest`. The checker's rule is unchanged, so its step can still fail after a member's restart.
