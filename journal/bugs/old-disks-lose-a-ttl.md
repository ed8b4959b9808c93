# After old disks, a recovery lost a TTL

Found by a model that wrote none of the code.

- **How it showed.** The disks went back into a pause of expiry that had since ended. A new backup, restored into another cluster, had a plain index and no pause.
- **Cause.** The store's copy of the end counted for all later times. A deferred index had the same fault.
- **Fix.** When the log is taken up, the cluster accepts the stored end, and opens the pause or deferral again under another name.
- **Test.** `TtlPausesTest.oneThatOlderDisksHaveOpenAgainCountsFromWhereTheLogWasTakenUp` and `DeferredIndexesTest.oneThatOlderDisksHaveOpenAgainIsLackingAgain`.
