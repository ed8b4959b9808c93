# An undo never wrote, and never ended, beside heavy writes to other documents

Found by a model that wrote none of the code. It came with [reading the oplog](../undo-reads-the-oplog.md), and was never released.

**How it showed.** 100 damaged documents with high ids, 15 to 45 MB/s of writes to lower ids, and agents of 288 MB. Every holder ran out of room for recent writes. The undo kept the lock for the four minutes that it was watched.

**Cause.** The backlog kept the writes to every document of the range, and gave up the highest keys, which were the damaged ones. Each attempt read a longer log, and that counted as progress, so none counted as failed.

**Fix.** The worker names each damaged document as it finds it, and the backlog drops the writes to those in between. So the next batch always has the first claim on memory. Reading counts as progress only once a batch is written.

**Test.** `WriteBacklogTest.writesToDocumentsThatArePassedOverCrowdNothingOut`. The count of failed attempts has no test of its own.
