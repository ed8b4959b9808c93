# Two random tests raced MongoDB itself

Found by a full run on a machine at load 190.

- **How it showed.** `RandomMixIT` lost a shard to an invariant in `MoveChunk`. A write of `RandomUndoIT`'s own client met a duplicate key.
- **Cause.** The first read a chunk's bound, and its move arrived after a reshard; MongoDB 8.0.23 aborts at that. The second changed a shard key before the last move's orphan had been deleted. Cutline took no part in either.
- **Fix.** The mixed workload moves no range of a collection while it reshards that one. The undo test's moves wait for their orphans to go.
- **Also.** `StandbyFaultsIT` asked for a backup just as the agents had begun their own, after an ambiguous update. It now waits for the lock.
- **Test.** Those two.
- **A guard against hangs.** `ImageLimitsIT` checks memory, runs and connections, and gave each backup 3 minutes. That of 10,000 collections took 31 s alone, 159 s in a full run, and over 3 minutes in one at load 170. No time is promised for it, so it now has the 10 minutes that every other command in a test has.
