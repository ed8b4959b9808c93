# The disk check ran agents and the command out of memory

Found by a model that wrote none of the code, on 48 shards of 27 GB.

- **How it showed.** With a tight disk, each holder of 500 MB died before its build, and so did each successor. The plan died too, and also when it merged 48 shards into one.
- **Cause.** The check opened up to 32 folding streams, whose key filters and block plans no budget counted. For merged shards it held 8 MB of each.
- **Fix.** [All readers share one memory](../shared-reader-memory.md), and [one small sample](../bounded-samples.md) stands for a whole group.
- **Test.** `StreamMemoryTest`, `DiskNeedTest`.
