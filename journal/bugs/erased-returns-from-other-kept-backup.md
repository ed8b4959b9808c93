# An erased document comes back from another store's kept backup

Found by a model that wrote none of the code.

- **How it showed.** After a monthly backup a collection was resharded and renamed, and that log expired. The cluster was lost and loaded from its store, or moved to an empty one. After `forget` under the new name, `restore --from` the old store's kept backup brought the document back, in 2 runs of 2 each.
- **Cause.** `ErasuresElsewhere` did not read `PastRenames`. Those were also in the control tables alone, so they went with a lost cluster, and a new store's earliest time dropped them.
- **Fix.** `Ancestry` is the loads and renames together. The leading group's log holder copies it to `ancestry/` in a store with kept backups, and a restore reads that copy, and in the cluster's own stores the control tables too. A cluster that has an earlier store records renames with no keep policy too, and drops none by age. A collection that took the name only after the `forget` does not count.
- **Tests.** `ErasuresElsewhereTest.aReshardAndARenameThatNoLogShowsAreFollowedInAStoreThatWasLeft` and `andInThatOfALostCluster`, and `RenameRecorderTest.theyOutlastTheLogOfAClusterThatHasLeftAStore`.
- **Cost.** A new folder of versions, which 0.2.0 ignores and its `copy` takes along. Versions are never deleted, so one is written only on a change, and at the default retention at most daily and when the log changes hands.
