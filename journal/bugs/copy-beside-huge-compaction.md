# A copy and a compaction could each hold huge documents at once

Found by reading, by a model that wrote none of the code. No agent was seen to die of it.

**Cause.** The heap has room for one stream of such documents beside the log's. Every job takes turns at that, but a backup's copy had a lock of its own.

**Fix.** It takes the same turn. So it can wait for a piece of a compaction that has such documents too.

**Test.** `CollectionKindsIT.aHugeDocumentWaitsWhileAnotherJobHoldsOne`.
