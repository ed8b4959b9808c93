# A bucket that went back forgot a fresh finding

Found by a model that wrote none of the code.

- **How it showed.** A backup found a rolling index and copied that shard. The bucket went back within 20 s, and that time was offered without the index.
- **Cause.** The cluster learned of the agents' findings only on a timer, and noted only the images of full backups.
- **Fix.** A backup tells the cluster before its result, and the self-check as it announces a finding. Every image is noted.
- **Test.** `UnprovenCopiesTest.aFindingAndTheCopyThatMendedItReachTheClusterBeforeTheResult`.
