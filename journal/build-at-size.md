# The build on many cores

A shard of 750 GB should come back in 10 minutes. A cold build of 21 GB ran at 785, 1,036 and 1,088 MB/s on 8, 16 and 32 cores, and nobody knew why it stopped there.
The goals for the whole command, as the slope between two sizes, were 830 MB/s for three members of 8 cores, 1.4 GB/s on 16 cores and 2.5 GB/s on 32.
Only the second is met.

## Results

Whole commands at 1dfb0edd, three runs each, on an idle AMD EPYC virtual machine. Every member's documents matched. Each size used one store for its three runs.
**The store and the files were in a tmpfs with huge pages,** written once beforehand. Only the last pair of rows is old and new in turn, so no other row shows a gain of the code's.

| Members × cores, GB | Whole, s | Before the build | The build | After it |
|---|---|---|---|---|
| 3 × 8, 10 | 21.7, 21.3, 20.2 | 2.4, 2.6, 2.5 | 16.2, 15.5, 14.4 | 3.1, 3.2, 3.3 |
| 3 × 8, 25 | 41.9, 39.9, 40.3 | 2.4, 2.6, 2.4 | 35.9, 34.5, 34.7 | 3.6, 2.8, 3.2 |
| 1 × 32, 60 | 34.5, 34.2, 34.1 | 6.5, 6.2, 5.9 | 25.0, 24.8, 25.1 | 3.0, 3.2, 3.1 |
| 1 × 32, 20 | 15.3, 15.4, 15.1 | 2.3, 2.1, 2.1 | 10.1, 10.0, 9.8 | 2.9, 3.3, 3.2 |
| The same at 33a2482d | 18.6, 17.8, 17.9 | 5.3, 5.1, 5.4 | 10.2, 9.8, 9.6 | 3.1, 2.8, 2.8 |

- **3 × 8 misses 830 MB/s, with 740, 810 and 750.** A build keeps all 8 cores busy, at 9.2 to 9.6 core-s/GB in its middle, and the merge follows. The two codecs and the read-back are about 60% of that.
- **32 cores miss 2.5 GB/s, with 2.08, 2.13 and 2.11.** The builds alone have slopes of 2.68, 2.70 and 2.61. The miss is the 4 s more that pass before the larger build.
  That is probably the disk check, which takes its slow sample unless a member has half as much room again as it needs. It was not traced, and no run with more room was made.
- The start is 3 s sooner. The disk check's quick sample reads 8 runs, where the slow one opens every layer at 8 places, and the command now leaves its check to the leader.
  The two were not timed apart. Together they took the requests from 4,180 to 2,450.

The benchmark's store used to lack its `encryption` mark, so a reader looked for that before every request. All the figures below paid for that, and those above do not.

### Variants that lost

Builds alone of 21 GB, three runs of each. On 8 cores four variants ran side by side, and changed cores between runs.

| Variant | Seconds | MB/s in the middle |
|---|---|---|
| 32 cores, in `/dev/shm` | 12.8, 11.5, 11.1 | 2,250, 2,480, 2,660 |
| Each writer maps and populates its pages first, outside the file's lock | 29.3, 27.3, 27.5 | 830, 940, 890 |
| No change of code, in a tmpfs with huge pages | 10.0, 10.0, 9.4 | 2,940, 3,000, 3,000 |
| 8 cores | 31.1, 32.4, 31.0 | 830, 800, 820 |
| Leaves of 32 KB | 31.0, 32.4, 31.9 | 820, 780, 780 |
| Each thread writes and checks its own batches, of 512 KB | 32.2, 33.7, 31.9 | 760, 700, 770 |
| Pieces of 64 MB, and an eighth of the memory for sorting | 30.5, 31.4, 30.2 | 850, 810, 840 |

The last gains 2 to 3%, but at 750 GB its smaller runs would need a second pass of the merge.

### Earlier, in `/dev/shm`

Whole commands of `scripts/bench-restore` at abf72fcd, on one idle AMD EPYC virtual machine of 32 cores, with 68 layers 20 ms away and no TLS. Every member's documents matched.
**The store and the files were in memory,** which had been written once beforehand. There was time for only two runs of each, and one of 043c5a38 between them.

| Members × cores | Sizes, GB | The smaller, s | The larger, s | Slope, MB/s | Goal | core-s/GB, the larger |
|---|---|---|---|---|---|---|
| 3 × 8 | 10, 25 | 22.9, 24.9 | 41.8, 44.0 | 790, 790 | 830 | 10.1, 10.6 |
| 1 × 16 | 20, 60 | 25.6, 24.3 | 47.3, 50.4 | 1,840, 1,530 | 1,400 | 9.8, 10.4 |
| 1 × 16, 043c5a38 | 20, 60 | 44.3 | 80.1 | 1,120 | | 13.0 |
| 1 × 32 | 20, 60 | 21.1, 20.6 | 40.2, 38.4 | 2,090, 2,250 | 2,500 | 12.7, 12.2 |

The build starts 5 to 7 s after the command, which ends 2.5 to 3.5 s after the last build.
While the read-back was sampled, the slopes were 670 to 790, 1,270 to 1,630, and 1,660 to 1,940. Those were other machines, whose memory may have been fresh, so not all of the difference is the code's.

On a machine with a busier host, one run each of 21 GB:

| Setting | Seconds | core-s/GB |
|---|---|---|
| 3 × 8, each downloading alone | 44.7 | 12.6 |
| 3 × 8, `--share`, over loopback | 45.4 | 12.8 |
| 1 × 16, files on an ext4 disk that took 2.9 GB/s from `dd` | 25.9 | 11.3 |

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
| Aim each leaf at a whole number of units; records' file for each byte | 0.595 | 0.544 |
| Scan names by words, take lengths from a table, and rule fields out before hashing them; core-s/GB in diffs, profiled on a busy machine | 1.11, 1.26 | 0.96 |
| Choose the disk check's samples from the manifests; seconds to the build's start at 60 GB | 12.1, 11.8 | 7.9, 7.8 |

Not timed apart: a larger heap for builds of 5 to 100 GB; syncing the spill every 128 MB, so that a save does not hold up every thread; and half the memory for a merge.
By calculation that takes about 3,000 runs in one pass on 32 threads, and an index of 750 GB has about 2,700.

G1 rounds a large array up to whole regions, which can double it. So it is used only from 1.5 GB of heap, a quarter of which stays free, and sort buffers are sized to fill regions.

## Every page is decompressed

For a while the read-back decompressed only one batch of records in 16. That took 9.4, 10.3 and 9.9 core-s/GB in place of 11.1, 10.7 and 11.8, but [let a flipped bit pass](bugs/flip-during-compression.md).
Only decoding a block shows what the server will decode, so the question was how cheaply that can be done. On one core, with pages of real documents:

| Way | Seconds a GB |
|---|---|
| **snappy-java, which the build has anyway** | **1.07** |
| aircompressor's native snappy; its Java one | 1.00; 1.73 |
| Compare each literal and copy with the page, without branches or writes | 0.8 |
| Only step through the literals and copies | 0.54 |

The best would save 3% of a build, for a snappy parser of our own. So the whole check is back.

## Tried, and not kept

| Guess | Result |
|---|---|
| Threads pass zstd's contexts from cache to cache | A pool for each thread: 1,540 MB/s against 1,580 |
| The lock around handing out pieces | The work under it is 0.05 core-s/GB |
| Less inlining, or less profiling, warms the JVM sooner | 13.9 and 13.4 s against 14.0. The quick compiler alone took 15.9 |
| Half the read-ahead | 1,970 against 1,810 with the parallel collector, and 2,240 against 1,990 to 2,100 with G1. But a log of many unmerged slices would go through local files sooner |
| Merge the indexes while documents still arrive | Not built. No key range is complete before the last document, so it could only leave fewer runs. An entry costs 0.2 µs from 2,000 runs and 0.1 from 16, so at 750 GB on 16 cores that saves 10 s at the end, for twice that work before it |
| A merge without branches; fetching tied entries together in the sort | No change, within 10% |
| On 32 cores: pieces of 16 MB; twice the memory; 40 threads | 12.8, 12.7 and 13.2 s, against 12.6 |
| Take a block's checksum just before unzstd, to bring it into the cache | It saved what it cost |
| aircompressor's snappy, or LZ4's search, to compress | 2.45 and 2.64 s a GB, against 2.51 |
| More inlining by the quick compiler, for small builds | The compiler took what it saved |

## Whose writes count

A restore of everything discards what clients write meanwhile, so it does not stand back for them. A partial one does, and used to take its own writes to staging for clients.
`top` would tell them apart, but agents lack that privilege. So when the counters show many writes, the agent reads the names in the newest 64 oplog entries. Queries are still counted whoever sends them.

## What bounds it now

**On 8 and 16 cores, the processor.** The middle of a build on 16 keeps 15 busy, at 8.7 core-s/GB. Snappy takes 2.0, unzstd 1.8 and the read-back 1.3.
The rest is spread thin: diffs 0.75, sorting 0.5, index keys 0.6, merging runs 0.5, pages 0.4, file calls 0.3. The indexes' merge adds 0.35.
So 8 cores can give about 830 MB/s, and three members that share a machine with their store gave 790. The roofline of 4.4 assumed a sampled read-back.

**On 32 cores in `/dev/shm`, writing one file.** A warm build runs at 2.7 GB/s with 24 cores busy. Stack samples showed where its 32 threads waited:

| Waiting for | Before | After |
|---|---|---|
| The read-ahead's lock, which each block took twice, and now seldom does | 3.0 | Under 0.25 |
| A free writer | 6.8 | 10.1 |

Before, 13 writers waited for the allocation ahead, which in a tmpfs is most of a write's work. It is now left out there, and 23 wait in the write itself, as a tmpfs lets one at a time into a file.
So that change moved the queue, and **no gain from it was shown**: the second run had a slower machine, and gave 2.45 GB/s.
On ext4 the same build ran at 2.9 to 3.3 GB/s for 6 s, and then fell to 0.8 with idle cores, as if the disk were throttled.

Memory that the host has never backed is worse still. In a machine's first build the rate fell from 2.8 to 0.6 GB/s after a few seconds, and it took 37.6 s in place of 12.9.
