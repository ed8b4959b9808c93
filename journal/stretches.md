# Stretches: building apart from receiving

**Problem.** Each of a shard's three members fetches, folds and writes everything. To build each part once, any member must be able to build any part, and to take any part from another.
Four things were in the way: record ids came from one counter, progress was one cursor, pages went straight to their place in one file, and sorts spilled straight into another.

This entry is about that seam alone. [Building once](build-once.md) is what goes through it.

## The design

| Part | Job |
|---|---|
| `BuildPlan` | Stretches of about 256 MB, each one source shard's keys in a large collection, or a few small collections. The holder puts it into the request |
| `StretchBuilder` | Gives a `Destination` batches of leaves and sorted runs, which have no position, and last a `StretchResult`: sums, multikey witnesses, and what it gave up. It touches no file |
| `Receiver` | Writes parts as they come, and counts a stretch at its end, if it is the first and its sums show that nothing is missing. Progress is the set of counted stretches |
| `BuildSchedule` | Says what a member builds |

Merging each index, finding duplicates and putting a capped collection in order stay with each receiver. `SplitBuildTest` has three builders split a plan at random, and gives three receivers their results as bytes: interleaved, repeated, cut short, and across a restart.

## Options

| Question | Option | Verdict |
|---|---|---|
| How large? | 32 MB, on one thread, with the result in memory | Ids would be the same whoever built it. But cuts that fine need every run's index: 100,000 requests before a shard of 750 GB starts. It also gives 23,000 runs for each index, and so another pass of the merge. Computed, and not built |
| | 256 MB, on one thread with its own reader | A prototype: 600 to 1,100 requests a GB, against 94 |
| | **256 MB, shared by all threads, with one reader for stretches in a row** | The reader ends a piece at each cut, and parts no request there |
| Where to cut? | The reader's usual split points | With 68 layers they open every run |
| | **From the manifests, and two indexes for each stretch's worth of wide runs** | 85 requests a GB, against 83 |
| A result that comes twice, or breaks off? | Hold it until it is whole | 150 MB for each, and no bound if a stretch was misjudged |
| | Rely on equal bytes | Another processor's snappy may differ |
| | **Write it at once, and list what was not kept as free** | MongoDB 7.0, 8.0 and 8.3 pass such files with a full `validate`, and go on writing to them. A crash leaves a gap of the stretches that were under way |
| Record ids? | Small blocks, dealt out to the stretches in turn | Needs no estimate. But storage order would no longer follow `_id`, which the next backup relies on |
| | **One range for each stretch, a quarter above its estimate** | One that runs out goes on past all the others' ranges. About a third of the ids stay unused, evenly, by computation |
| Runs of a sort? | Each piece spills its own | As many runs as with stretches of 32 MB |
| | **Threads hand what is left to one buffer of the stretch** | One run for each stretch and index, unless the buffer fills |

Within a stretch, threads take ids in blocks, so two results of one stretch number its documents differently. Each is right as a whole, and they are never mixed.
Members that want to merge an index only once must therefore first compare their records' sums, which cover the ids.

The digest is unchanged. A build of release 0.3.1 and one of ours gave the same digest, and each kept the other's finished files, and started afresh on its unfinished ones.

**What went wrong.** The plan first opened one index from two threads at once. The number of requests then varied, and a test that fails a build's last request noticed.

## What it costs

Just before this change, and just after it, in turn.

| Measure | Before | After |
|---|---|---|
| `scripts/bench-restore --size 12GB --members 3 --cores 8`, in memory on a quiet machine of 32 cores: seconds | 29.6, 29.0, 27.8 | 27.1, 28.7, 28.8 |
| The same, core-seconds a member | 162, 161, 164 | 155, 165, 166 |
| One build of 3.15 GB with 3 indexes, 8 threads and a warm JVM, on a busy machine: core-s/GB | 11.1, 10.4, 11.1, 9.8 | 10.1, 10.1, 11.8, 11.0 |
| The same with 20 indexes | 24.5, 19.8, 22.8 | 24.8, 22.4, 21.6, 22.2 |
| `scripts/bench-build DIR 3000000-68 20 2`, quiet: seconds on a cold JVM | 13.2, 12.3, 11.7 | 12.4, 12.4, 13.5 |
| The same, on a warm one | 10.3, 8.7, 8.8 | **9.7, 10.0, 9.7** |
| The same, core-s/GB | 22.1, 18.5, 18.7 | 19.7, 20.6, 19.9 |
| 3,000 small collections, quiet and warm: seconds | 6.4, 5.1, 5.7 | 5.3, 5.1, 5.1 |

So with 20 indexes a warm build was about a tenth slower. The likely cause is that each piece grew its 19 sort buffers anew, which computes to about 3 GB of garbage for each GB.
A thread now keeps its buffers from piece to piece. **That has not been timed**, and the table is from before it. The other suspect is the copy into the stretch's buffer.
