# An erased document comes back from another store's kept backup

Found by a model that wrote none of the code.

- **How it showed.** After a monthly backup a collection was resharded and renamed, and that log expired. The cluster was lost and loaded from its store, or moved to an empty one. After `forget` under the new name, `restore --from` the old store's kept backup brought the document back, in 2 runs of 2 each.
- **Cause.** `ErasuresElsewhere` does not read `PastRenames`. Those are also in the control tables alone, so they go with a lost cluster, and a new store's earliest time drops them.
- **Open.** The renames belong in the store, which is a change of format that there was no time to test. It is a known issue, and has no test.
