# One member's build

A restore by files is as fast as one member can turn a base and its layers into table files. The goals were 600 MB/s on 8 cores, 11 core-s/GB and
400 requests a GB, with a deep log, a store 20 ms away and every page read back. "Quiet" figures are from an AMD EPYC virtual machine that ran nothing else, with the build
pinned to 8 cores and a 2 GB heap. "Busy" ones are from a shared machine. Each is one run unless a range is given.

## Where the time goes

`scripts/bench-build DIR 10000000-68 3 3`, quiet: 10.5 GB at 665 MB/s and 10.5 core-s/GB on a cold JVM, then 691 and 746 MB/s, with 318 requests a GB.
[performance.md](earlier-figures.md#one-members-build) has the other shapes.

| Stage (3.15 GB, 68 layers, busy; one cold build and two warm) | Share of Java threads' processor time |
|---|---|
| Snappy | 20% |
| Unzstd | 18% |
| Reading back: unsnappy, and walking the pages | 13% and 2% |
| Merging runs and applying diffs | 13% |
| Fetching | 9% |
| Sorting and spilling; merging the spill | 7%; 6% |
| Index keys | 5% |
| Pages, the disk, the digest and the rest | 8% |

The three codecs are half, so with no work of our own the limit would be about 5 core-s/GB, or 1.6 GB/s on 8 cores. The build is at about half that.
With 20 indexes or small documents the cost is per entry and spread evenly: no stage is above 17%.

| Change | Before | After |
|---|---|---|
| One moving front and a fold that does not allocate, in place of a reader for each range (3.15 GB, 68 layers, warm, busy) | 226 MB/s, 19.5 core-s/GB, 6,163 requests/GB | 555, 12.1, 348 |
| A start-up cache trained on a build (busy): 2 MB; 1 GB | 2.0-2.4 s; 4.1-4.8 s | 0.8-1.1 s; 3.2-3.8 s |
| Reading 128 entries' sizes before copying them out of a 16 MB sort buffer (busy) | 211 ns an entry | 132 |

Tried, and not kept:
- Only the quick compiler: 1 GB cost 16 core-s against 20, in the same 3.3 s. A large build needs the other one, and the size is not known when the JVM starts.
- Huge pages with a fixed heap: 700-719 MB/s against 671-727 (quiet).
- Sort buffers of 1 MB, to stay in the cache: sorting fell from 132 to 103 ns an entry, and merging rose from 77 to 118.

Loading the two codecs beside the store's client should save up to 0.2 s, by the class loader's log. It was not timed apart. A cold JVM still costs about 2 s and 14 core-s.

## Record ids

They must be nearly dense, or later backups share out their work badly. A thread does not know how many documents a piece has until it has folded it.

| Design | Why not, or why |
|---|---|
| Hold each piece, and take ids after the piece before it | The same ids on every member, but 32 MB a thread, and all wait behind one slow request or hot key. Not built |
| Hold 4 MB, and take just that many ids | No gaps, but every document is copied once more. Not built |
| **Take blocks from a counter** | No copy and no wait. A block is a sixteenth of what the thread has written, between 0.5 and 8 MB, so the unused ends are small |

Members then differ in record ids. So the digest sums the documents, and the index entries without their ids, and adds the specs and multikey paths.

## Sorting

Each index has a spill file, and each thread a buffer for it. A run's chunk marks lie in the file, so memory holds one small record for each run. The merge cuts all runs at sampled
marks. A unique index's marks have no record id, so equal keys always meet in one range. If the runs outnumber the read buffers that fit, a pass first merges as few together as will do.
Chunks have checksums, and a sum over all entries before and after shows one that the sort itself lost.

## Going on after a kill

Every 30 s the threads finish their pieces, all files are synced, and the next key is saved with each table's and sort's state. A key, unlike a piece's number, survives compaction.
Collections are built in batches of up to 1,000 tables, which share requests and bound the open files and the spill.

## Ownership

Testing each document against the target's ranges would repeat the fold's own test with the same code. The build compares the source shards' ranges with the target group's instead, once.

## Standing back for clients

One member, its client and the build on the same 8 cores and disk; 1,000 writes a second, timed from when each was due; windows of 8 to 12 s; quiet.

| Beside the member | p50, ms | p99, ms | MB/s read |
|---|---|---|---|
| Nothing | 1.7-2.1 | 5-32; 5-10 in the runs of the last row | |
| Flat out | 500-1,800 | 1,100-2,500 | 530-670 |
| Threads work a quarter of the time; a tenth | 3.7-4.2; 2.8-3.1 | 255-712; 513-664 | 230; 76 |
| `SCHED_IDLE` alone | 2.9 | 12-16 | 450-510 |
| `SCHED_IDLE`, a tenth of the time | 2.0-2.3 | 8.5-12 | 52-76 |
| The same, with one write of 512 KB at a time | 1.9-2.1 | 11-18 | 52-55 |
| **`SCHED_IDLE`, half the time** | 2.7-3.0 | 11-25 | 362-376 |

The first guess was that pauses would do. They did not, perhaps because that version ran flat out for its first second, and because compiler and collector threads never pause. The second guess was
that large writes hold up the journal, but small ones gained nothing.

The goal was a p99 at most 20% worse, and **the default misses it**: p99 was 1.5 to 2.6 times that of the window before. A tenth of the time is within the noise of the goal, but
makes recovery five times slower, and hardly faster than a load. `Yielding.SHARE_WHEN_SCHEDULED_IDLE` is that choice.

`SCHED_IDLE` can starve a build, and only a process with a nice limit of 20 can leave it. So the agent first tries on a spare thread whether it can, and lifts a starving build for 10 s.
It does nothing between control groups, which is one reason to keep the pauses.

On an idle cluster the restore's own writes made every member look busy for a second. So the pauses begin only at the second busy look in a row, which came after the runs above.
