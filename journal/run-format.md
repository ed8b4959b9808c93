# The shape of a run, and reading many at once

Figures here were taken on a 32-core AMD EPYC machine shared with other builds and clusters (load 12 to 90), one run each.

## Compression
A backup should reach 500 MB/s a shard, and compression is the agent's largest cost. 60 MB of the load generator's 1 KB shipments,
thread CPU time, best of three:

| zstd level | 32 KiB blocks: ratio | compress MB/s | decompress MB/s | 128 KiB: ratio |
|---|---|---|---|---|
| -7 | 1.65 | 274 | 793 | 1.78 |
| -3 | 1.89 | 343 | 1105 | 2.02 |
| -1 | 2.03 | 319 | 1118 | 2.15 |
| **1** | **2.26** | **266** | **781** | 2.40 |
| 3 | 2.31 | 170 | 650 | 2.55 |

I expected negative levels to be about twice as fast. They gained 20-30% (the -7 row shows how noisy the machine was) and stored 11-20%
more, which the network and the store then pay for. Level 1 stays, so 500 MB/s takes two cores for compression alone. Larger blocks
save 6% and make every lookup and every open run four times as dear, so blocks are 32 KiB. The whole writer, with keys, filter and
copies, made 94-188 MB/s of wall time on one cold thread under that load.

## Memory when runs overlap
Chunks copied in storage order all overlapped, before [stripes](stripes.md): 100,000 of them for 750 GB. One cursor each would take 10 GB. Runs are arranged in the fewest
*lanes* of disjoint runs, so a compacted base or layer costs one lane however large it is. Lanes beyond 12 MB of buffers are merged in
passes through local files. That is slower than reading one layer, which is why compaction runs all the time, and why it rewrites an
overlapping base.

At first each pass merged 120 lanes straight from the store into a file. So every lane was fetched 32 KB at a time, and nearly every
version was compressed again. Now a pass copies its lanes' blocks to one file as they are, in requests of 512 KB. A lane read from there
needs one block of memory, not three, so about 340 fit a pass, and the largest pass is never written again. The others are written at zstd
level -5, which is nearly twice as fast and 40% larger. The three changes were not timed apart.

Thousands of log operations a second, from 450 slices with 2.5 GB of log (`scripts/bench-fold 15 75 slices`). The two designs took turns,
and each process folded twice:

| Machine | Passes from the store: first fold; second | From a local copy |
|---|---|---|
| Shared, 32 cores, load 37 to 52 | 134, 128; 142, 144 | 260, 261; 264, 300 |
| 4 cores on a busy host | 94, 103, 87; 110, 103, 118 | 153, 182, 176; 189, 216, 198 |
| The same, only small diffs (`15 0`) | 451; 547 | 443; 463 |
| The same, an hour in 1,800 slices, a quarter whole documents (`60 25`) | 238; 254 | 230; 223 |

So it pays where bytes are the cost, and gains nothing, or loses a little, where versions are small. I guessed that those wait for the wider
heap's cache misses, and kept each input's next key in the heap's entries. On the shared machine that gave 511 to 600 against 478 to 579,
which is within its noise, so it was dropped.

With whole documents, the goal of 200 is met on the first machine and just missed on the second. What is left is one thread that decompresses (a third) and merges.
Two ideas were not built: dropping superseded versions within a pass, which helps only skewed whole-document writes, and fetching the next
piece during the merge, which doubles the files.

My first reader counted three blocks a lane but also read ahead, and opened the next runs early. With 16 MB documents that came to about 100 MB
a lane, which I found by adding it up rather than by a crash. Huge blocks are now fetched only when needed and let go when read, and
`HugeDocumentsIT` runs two such merges in an agent's heap.

## Small reads
Restoring 10,000 tiny collections makes 10,000 scans of the same few runs. Reads up to 64 KB are cached, and the key filter also holds
each collection's UUID, so a scan skips slices that span its range without touching it. In `RunReaderTest` those scans make under 200 requests.

A lookup is a scan with another choice of blocks. Sharing the code gave it read-ahead and the memory bound for nothing.
