# Keep the restorable second fresh: slice on the beat, and read the primary when a secondary trails

## Problem

On [48 shards](forty-eight-shards.md) the restorable second trailed by 8.3 s at p99 when updates overloaded the members, against a
goal of 5 s. The group that was behind had a fresh majority, and no lease changed hands. Even with no writes, p99 was 4.0 s.

**Our first guess was too narrow.** We thought that the holder's secondary stayed just short of the 3 s at which its agent stands back.
That can happen, but it does not explain 8 s. From MongoDB 8.0 a secondary acknowledges a write when it has journalled the entry, before
applying it, and it serves the entry only once it is applied. So both secondaries can be far behind a majority that they themselves
make up. An agent compares its member with what a majority has *applied*, finds nothing wrong, and keeps the lease. Pausing both
secondaries' appliers, with the fail point `pauseBatchApplicationBeforeCompletion`, gave the same signs as the 48 shards: writes still
acknowledged at majority, a lag of 7 to 8.5 s, and no takeover.

**The floor came from phases.** A slice was stored 2 s after the one before, at any point of a second, and an idle group's last no-op
could be another second old. The cluster has the lag of its worst group, and among many groups one always has a bad phase.

## Options

Only the two that were chosen were built.

| Option | Verdict |
|---|---|
| Stand back at 1 s behind, not 3 s | Useless when both secondaries trail, and it moves leases when members are busiest |
| Stand back when behind the commit point | The lease would end on the primary's agent, with the sorting and compression, after one or two takeovers |
| Always read the primary | Every primary serves its oplog once more, over the network, even when all is well |
| Read the freshest secondary | Which one that is keeps changing, and there may be none |
| Keep the lease, and read the primary while the own member trails | **Chosen.** The primary is the one member that always has the commit point |
| A slice every second | Twice the store requests |
| Store a slice as soon as the log enters an even second | **Chosen.** As many slices, and all groups in one phase |

A holder asks nothing while its log is on time. When a beat's first entry is 0.5 s late, it asks the primary and then its source for
their majority points, and moves if only the primary has reached a new beat. It returns after 30 s at the soonest, once its own member has
the last entry read. Either way the new cursor must begin with that very entry, byte for byte, and both read at majority. So a move
cannot skip or repeat an entry, or read one that is rolled back. `TailIT` compares what was read with the oplog.

An idle group now gets one no-op at the start of each beat, where it had one a second.

The lease rule stays as it was. It covers a member that is cut off from its primary, and frees the primary when only one secondary is slow.

## Figures

Four shards of three and a config group, on MongoDB 8.0.23 and one 32-core machine, which other work kept at a load average of 33 to 107.
The agents of each build took turns on one cluster, three times. A run is 96 samples of `lab fleet watch` over 35 s, so p99 is close to
the maximum. Writes are 200 updates a second on each shard.

| One shard's members | p50 before, s | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| Healthy, no writes | 2.4, 2.6, 2.8 | 1.3, 1.2, 1.3 | 3.8, 4.0, 3.7 | 2.2, 2.2, 2.3 |
| Healthy | 2.4, 2.2, 2.3 | 1.3, 1.3, 1.2 | 3.8, 3.3, 3.0 | 2.2, 2.2, 2.2 |
| The holder's secondary stops applying for 3.7 s in every 4.3 | 3.2, 2.5, 4.0 | 1.3, 1.3, 1.2 | 6.1, 7.1, 6.6 | 2.2, 2.3, 2.2 |
| Both secondaries stop applying for 5.7 s in every 6.3 | 3.7, 4.5, 5.2 | 1.3, 1.2, 1.2 | 7.3, 8.1, 8.5 | 2.4, 2.2, 2.2 |

There was one takeover, in the third row with the old build. The new build changed its source two or three times in each run of the
last two rows, and once in the six healthy runs.

| In the healthy runs, a second | Before | After |
|---|---|---|
| Log objects stored, with no writes | 2.4 to 2.5 | 2.4 to 2.6 |
| The same, under writes | 4.2 to 4.3 | 4.5 |
| Commands on the config primary, besides replication | 24 to 26 | 25 to 26 |

The old period was 2 s plus the time to store a slice, hence a few more objects now. A slice sends nothing to the control tables, and a
nudge goes to its own group's primary, so more groups add nothing to the config primary's load at the beat.

## What is left

- Every group now uploads at the same moment. A store with little bandwidth to spare will take longer over each slice.
- A read from a frozen member, which may now be the primary, still blocks until the member wakes or the lease moves. The holder gives the
  lease up after 9 s without progress, and `FrozenPrimaryIT` shows the log going on with no gap.
- The nudge and the sense of being late use the agent's clock. A wrong one can add to the lag, and cannot change what is stored.
- If the majority itself lags, no member can do better.
