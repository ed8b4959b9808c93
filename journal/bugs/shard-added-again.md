# A shard that left and joined again ended all protection

Found by a model that wrote none of the code.

- **How it showed.** After `removeShard` and `addShard` of one replica set within 30 s, or while its agents were stopped, no later time was restorable and every backup looped with the lock.
- **Cause.** An epoch counts only for the membership that it began in, and it ended only if a poll happened to see the shard unlisted.
- **Fix.** The log's holder compares its epoch with the memberships in the config group's stored log every 15 s, and ends an epoch that is older. The agents then copy the shard unasked. A cut that gets nowhere now pauses, and fails after 120 tries.
- **Test.** `ChangedTopologyIT.aShardThatLeavesAndJoinsAgainUnseenIsCopiedAgain`.

The `topologyTime` in `config.shards` looked like a cheaper sign, but removing one shard raises another's. Ending the epoch directly was wrong too: a replaced set with the same name would begin a new one before its next poll. So the shard counts as removed until it is seen listed again.

## The seconds after the second joining

Another model that wrote none of the code found that no shard had the 5 to 24 s between that `addShard` and the new copy.

- **Cause.** The old epoch had run on past the joining when it was ended, so the next one began at the present.
- **Fix.** Slices name no epoch, so the holder splits the epoch at the joining with one link, and goes on (`log/Rejoining`). The image is then of the joining, as for any new shard. It first waits to see its own replica set listed, as another may have taken the name.
- **Cost.** A removed shard's epoch ends once the config group's log has caught up with it. If names have been excluded, the copy assumes that the log lacks writes, as their marks may precede the split.
- **Test.** The same one, which now restores a time from before the agent's return.

Asking `config.shards` before each slice would have made every shard's log wait for the config group.

## The same seconds, just after a restore by files

A third model that wrote none of the code removed and added a shard that had just taken files. Every shard lost 19 to 28 s, which were refused as a gap in the log.

- **Cause.** A group that awaited any base after a restore was copied as it is, not as it joined, since its log may lack restored documents. That included a base of its earlier membership.
- **Fix.** `BackupJob` passes over an awaited base whose source is in this store and whose restore's dirty span ended before the epoch began. Its fills are in an earlier epoch, which the new image does not read. The copy is the one that was already made once compaction had written that base.
- **Cost.** None. A group that awaits documents from another store is still copied as it is, and its times are withheld until then.
- **Test.** `BackupJobTest.aShardIsCopiedAsItJoinedUnlessItsLogMayLackRestoredDocumentsSince`.

## Open: two joinings unseen

The same model saw once that a shard which leaves and joins twice while its agents are down loses the times of its middle membership. Two joinings 7 s apart did the same with its agent running. The times are refused, not wrong. `log/Rejoining` splits the epoch only at the latest joining. A fix needs a split for each, and an image for an epoch that has ended, which no backup makes. None was tried. `RejoiningTest.oneThatDidSoTwiceGetsTwo` is the expected failure, and shows the missing split.
