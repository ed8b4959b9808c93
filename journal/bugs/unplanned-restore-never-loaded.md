# A restore without a plan was refused although a load would fit

- **How it showed.** It was found by reading. A large `restore --from --yes` was refused for lack of disk, where the same command without `--yes` would have loaded.
- **Cause.** Only the plan chose a load when files did not fit, and [such a restore makes none](../start-at-size.md). Files need more than a load where their records are sorted, as in a capped collection.
- **Fix.** By default, a shard's holder that finds too little disk for files loads its shard, if that fits. Otherwise it refuses as before, when no live data has changed.
- **Test.** `UnplannedRestoreIT`.
