# A member that was split off wrote its own history into the store

Found by a model that wrote none of the code, by removing a secondary and forcing a reconfig on it while its agent ran. The log took a gap, or took the copy's writes, and a restore brought those back.

**Cause.** A forced reconfig keeps the replica set id, which was all that the agent compared. Its lease was in the original's tables, and its jobs read the copy.

**Fix.** After a forced reconfig, `agent/SplitWatch` asks the members that were dropped. If one has a configuration that shares no host with this one, the agent stops serving the group. The log's holder asks before it takes a new term's entries or ends an epoch, as the loop's look comes too late for an agent that was paused.

**Test.** `SplitWatchTest`, and `CopiedClusterIT.aMemberThatIsSplitOffUnderItsRunningAgentAddsNothingToTheLog`.

Asking the driver's primary for its members would not do: the driver may follow the copy, whose election is the later one.

**An agent that restarted** forgot the dropped members. A shard's agent now asks those that have a heartbeat row for its group. The copy of a leading group needs no such help:
its oplog lacks the stored log's end, so it [stands back](clone-takes-the-store.md).

Tried on real servers: the split-off member rewrote `config.shards` to itself within seconds. Its restarted agent stood back, so did the original's, and nothing of the copy reached the store.
