# A backup waits for ever for the log of a shard that has left

Found by CI: `ChangedTopologyIT` failed once in several runs, as a backup that the agents had started held the lock for over 2 minutes.

- **How it showed.** A shard is removed and another replica set takes its name. The old one's agent learns that up to 30 s later. If it does its part of a backup in that time, and stands back before the cut, the backup never ends.
- **Cause.** The leader waited for the log of every group whose part was done. An agent that stands back writes nothing to the store, as it may be beside a copy of the shard, so that log stays open and short. A removed shard whose agents are stopped just after their part does the same.
- **Fix.** Every 5 s of that wait, the leader asks the window whether a group that is behind has left. If so it reopens that part and cuts again.
- **Elsewhere.** A backup that a copy of the store had as undecided stayed so, and kept its objects, if any shard had ever been removed with its log open. `ArchiveView.awaitsLogThrough` now answers that for both callers.
- **Not chosen.** Having the old agent end its log. It cannot tell that it is the forerunner and not a copy, and it may be dead.
- **Check.** With the leader's agent paused until the old one stood back, that test failed in the same words without the fix, and passed with it.
- **Test.** `backup/DepartedShardTest`, with and without a namesake.
