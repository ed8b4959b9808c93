# A shard that loaded a time series could fail the others' swap

**How it showed.** By reading the code; no run met it. A load that meets a bucket of mixed types sends a `collMod` through a router, which reaches every shard.
A shard that was between its tripwire and its arm took any command on staging for a client's, and failed the restore, with no live data changed.

**Fix.** That search passes over a `collMod` that sets nothing else. When such buckets are written as files, the leader sends the command once every group is ready.

**Test.** `StagingWatchIT#anotherShardMayAllowMixedBucketsButChangeNothingElse`.
