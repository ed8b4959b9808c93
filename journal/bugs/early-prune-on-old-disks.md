# `prune` on old disks applied their shorter `--retain`

Found by a model that wrote none of the code.

- **How it showed.** `--retain` was raised, the cluster started on disks from before that, and `prune` ran before the agents stood back. It deleted done backups and exited 0, in 3 runs of 3.
- **Cause.** `PruneCommand` goes by the control tables, and the store gives [its longer span](old-disks-shorten-retention.md) back only when the cluster goes on.
- **Fix.** `prune` takes the longer of the settings and the store's note. A note that lags behind a shortening only keeps more, for up to 20 s.
- **Test.** `OwnerWatchTest.aPruneGoesByTheLongerRetentionBeforeOldDisksAreNoticed`. The case was not run again on a real cluster.
