# The need for disk was eight times too high for files, and unchecked for a load

Found by a model that wrote none of the code.

- **How it showed.** 600 collections that use 108 MB were refused with 600 MB free. A load of 394 MB began with 150 MB above its reserve, and failed part of the way.
- **Cause.** No collection under a 500th of the whole was sampled, and dead documents counted. A load looked at the disk only while it inserted.
- **Fix.** [One sample](../bounded-samples.md) covers all collections. Agents report their members' free disk and the oplog's room to grow, and `ShardDisk` checks every route against them.
- **Test.** `DiskNeedTest`, `PlacementIT`.
