# A pause of expiry or a deferred index stayed open in the store for ever

Found by a model that wrote none of the code.

- **How it showed.** After `resume-ttl`, `uninstall` and a new `init`, a restore of a new backup called expiry paused on an index that was plain by then. `resume-ttl` then expired 100 of 101 documents. After older disks, a restore built an index that had been dropped.
- **Cause.** The store's copy of such a row ends only by a second row, which went with the control tables.
- **Fix.** As it takes up the log, the leading group's holder ends each open copy that the cluster has no row for, at the log's end.
- **Not chosen.** Having `uninstall` tell the store would need its credentials, and would not cover older disks.
- **Left.** The true end is lost. Times between the end of the stored log and it count as after the end.
- **Test.** `TtlPausesTest.oneWhoseRowWasLostEndsWhereTheLogWasTakenUp` and `DeferredIndexesTest.soDoesTheLossOfItsRow`.
