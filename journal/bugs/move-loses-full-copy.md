# A move to an older copy undid a `backup --full`

Found by a model that wrote none of the code.

- **How it showed.** Documents were changed on a standalone member, and a full backup followed. After a move to a copy from before that, later backups were done and restored the old values.
- **Cause.** The copy's log was filled in from the oplog on top of its old image. Nothing outside the first store knew of the newer image.
- **Fix.** `UnprovenCopies` notes each full backup's images in the control tables. If `init` or a log's holder finds the store without one, it withdraws the times from there, which also starts a new copy.
- **Test.** `UnprovenCopiesTest`.
- **Cost.** Those times are withdrawn if the image differed from the log, or had not been compared with it yet. The note goes once compaction finds that the two agree, so an ordinary weekly copy costs nothing.
