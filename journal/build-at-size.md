# The build on many cores

A shard of 750 GB should come back in 10 minutes. A cold build of 21 GB ran at 785, 1,036 and 1,088 MB/s on 8, 16 and 32 cores, and nobody knew why it stopped there.
The goals for the whole command, as the slope between two sizes, were 830 MB/s for three members of 8 cores, 1.4 GB/s on 16 cores and 2.5 GB/s on 32.
[The results](../docs/performance.md#one-large-shard) are 670 to 790, 1,270 to 1,630, and 1,660 to 1,940. The second is at its goal within the noise, with a median just under. The others miss.

Below, builds are of 21 GB with 68 layers and a 4 GB heap, on an idle AMD EPYC virtual machine, with the files in memory. Rates are of the middle of the build.
Each figure is one run, and like runs differ by up to 10%.

## The causes

1. **A cold JVM.** The first quarter took 7 s on 16 cores and on 32, and the middle ran at 1,370 and 1,350 to 1,580 MB/s. Part of the ceiling was a fixed cost, which 750 GB will not notice.
2. **The collector.** The read-ahead fills a third of the heap with replies, and the parallel collector copied them: pauses were 3.3 s of 18.
3. **The heap's size.** An agent gave a build of 20 GB about 1.2 GB, which allows 19 threads. It built at 590 and 650 MB/s on 16 and 32 cores.
4. **Writing one file.** See the last section.

## What each change gains

| Change | Before | After |
|---|---|---|
| A heap of full size from the start, in huge pages; 32 cores | 1,600 MB/s, pauses of 3.6 s | 1,810, 2.0 s |
| Then G1 with regions of 1 MB; 32 cores | 1,810, 2.0 s | 2,070, 0.8 s |
| The same on 16 | 1,350, 1.9 s | 1,450, 0.3 s |
| Allocate the file ahead, on ext4 (tried with the whole file at once) | 1,740 | 2,010 |
| Decompress one batch in 16 when reading back; core-s/GB, three pairs | 11.1, 10.7, 11.8 | 9.4, 10.3, 9.9 |
| Choose the disk check's samples from the manifests; seconds to the build's start at 60 GB | 12.1, 11.8 | 7.9, 7.8 |

Not timed apart: a larger heap for builds of 5 to 100 GB; syncing the spill every 128 MB, so that a save does not hold up every thread; and half the memory for a merge.
By calculation that takes about 3,000 runs in one pass on 32 threads, and an index of 750 GB has about 2,700.

G1 rounds a large array up to whole regions, which can double it. So it is used only from 1.5 GB of heap, a quarter of which stays free, and sort buffers are sized to fill regions.

**The sampled read-back gives something up.** Every block's checksum is still checked from the disk, and every leaf's entries just before it is compressed, for 0.1 core-s/GB.
What can pass is a fault while one page of the other 15 batches is being compressed. The server does not check that of its own pages either.

## Tried, and not kept

| Guess | Result |
|---|---|
| Threads pass zstd's contexts from cache to cache | A pool for each thread: 1,540 MB/s against 1,580 |
| The lock around handing out pieces | The work under it is 0.05 core-s/GB |
| Less inlining, or less profiling, warms the JVM sooner | 13.9 and 13.4 s against 14.0. The quick compiler alone took 15.9 |
| Half the read-ahead | 1,970 against 1,810 with the parallel collector, and 2,240 against 1,990 to 2,100 with G1. But a log of many unmerged slices would go through local files sooner |
| Merge the indexes while documents still arrive | Not built. No key range is complete before the last document, and the merge is about a tenth of the time, on all cores |

## Whose writes count

A restore of everything discards what clients write meanwhile, so it does not stand back for them. A partial one does, and used to take its own writes to staging for clients.
`top` would tell them apart, but agents lack that privilege. So when the counters show many writes, the agent reads the names in the newest 64 oplog entries. Queries are still counted whoever sends them.

## What bounds it now

| Bound | Measured |
|---|---|
| Unzstd and snappy alone, on 8, 16 and 32 cores | 2,310, 4,240 and 7,910 MB/s: 3.5 to 4.0 core-s/GB |
| The middle of a build, on 8, 16 and 32 cores | 7.6, 8.4 to 9.4, and 9.4 to 11.2 core-s/GB |
| 32 cores: as it is; with the table files' writes and reads left out | 2,340, 2,160, 2,190 MB/s; 2,770, 3,030, 2,690 |

On 32 cores about 23 are busy. One thread of `dd` wrote 2.4 GB/s to memory there, and 2.2 to the disk, and the build writes 1.4 and reads it again.
On 8 and 16 the processor is the bound, at about twice the roofline of 4.4 core-s/GB. In a profile on a busy machine the codecs took 4.9, and the rest was spread thin:
applying diffs 0.8, sorting and merging entries 0.8, index keys 0.6, merging runs 0.6, file calls 0.5, fetching 0.5, the checks 0.4 and pages 0.4.
