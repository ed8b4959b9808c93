# Old disks under a running agent were pruned by their shorter `--retain`

Found by a model that wrote none of the code.

- **How it showed.** A member's disk was put back to before `--retain` was raised, and its agent was left running. In 2 trials of 3, two backups expired just before the agent stood back.
- **Cause.** The compaction job outlives the outage and takes the old settings. Its writes pass on the last verdict, until the store is judged again. So could a shorter note of the retention.
- **Fix.** The job goes by the store's note if that is longer, as `prune` does. The note is shortened only by a cluster that has the end of the stored log.
- **Tests.** `OwnerWatchTest.onlyDisksThatHaveTheEndOfTheLogShortenTheNote`. The job's part is a race on a real cluster, which only the finder's case has shown.
- **Cost.** Two small requests in each of the leading group's rounds of retention.
