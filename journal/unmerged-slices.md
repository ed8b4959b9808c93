# What does reading cost while thousands of slices are unmerged?

**Problem.** A compactor that was stopped for an hour leaves 1,800 slices. With 2,000 slices of 10 million scattered updates to 500,000 documents, behind a store 20 ms away, 58da9248 took 18 s for `get`, 117 s for a plan and 119 s for a restore by files. Compacted, they took 3, 7 and 18 s.

| Cause | Change | Its gain by itself |
|---|---|---|
| A plan sampled 32 places, and each decoded a block of every slice | Places times overlapping runs are bounded, so 2,000 slices get one wide place | A plan took 31 s, against 17 s compacted in the same run. Both now include measuring the machines |
| Each of a restore's four readers fetched every link | Every 32nd link has a recap of those before it | `get` reads 101 links in place of 2,017. A restore reads 395 in place of 8,060 |
| A small group is one piece, whose passes through local files ran one after another | Idle processors take passes, as far as the heap allows | The fold alone took 15 s in place of 31 on four cores, and 2.6 s compacted |

Each figure is one run on a machine at a load of 70 to 260, so only the counts are exact.

| With all three, in one run at a load of about 240 | Unmerged | Compacted |
|---|---|---|
| `get` | 17 and 21 s | 5 and 7 s |
| A plan | 55 s | 28 s |
| A restore by files | 51 s | 21 s |

The aim was twice the compacted time. A plan meets it, and the others do not.

**Recaps are only a short cut.** Merging, sweeping, `verify`, the self-check and `copy` read the links themselves. So a lost link is found as before, though a fold of a long backlog may get past it.
A cache of links would not have helped, as the four readers are four processes.

## One merge at the end

The local files went through three merges in a row, each of which copied every version, and the last pass was left to the same thread. Now the helpers take every pass, and the fold's own merge reads their files.
Reading the 2,000 slices alone, from memory, that thread's time fell from 6.4 and 6.7 core-s to 1.9 twice, and all threads' from 21 and 24 to 17 and 19. The two builds ran in turn.

The whole restore by files then took 43 s against 20 compacted, at a load of 300, and before it 40 against 16, at a load of 130 to 200. Its agent needs 49 to 52 core-s against 15 to 16, with no change that shows. So it still misses twice the compacted time, by a tenth in that one run.

## What stands in the way

Every slice spans all keys, so even `get` must fetch 2,000 of them for their filters. It takes 12 to 13 core-s against 2.5, and three fifths of its samples are in the S3 client, whose code is still cold.

| Option | Result |
|---|---|
| Compile sooner in `get` | 8 to 9 core-s, but every other `get` pays 0.4 more. Left out |
| An object with the filters of each 32 slices | It would leave about 90 requests. But every log would write it each minute, for a compactor that is seldom stopped. Not built |
| Cut a small group into several pieces | Each would fetch all 2,000 slices again. Not built |

A restore has to decode, merge and write out every version once more than from a layer, which is 15 core-s here. Only compaction removes that.

## On a quiet machine

[Three runs at 36c8f0ac](../docs/performance.md#reading-before-compaction) missed the aim. Against the compacted store, `get` took 1.7 to 2.8 times as long, a plan 2.1 to 2.3 times, and a restore 2.4 to 2.6 times.
