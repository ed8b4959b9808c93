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
Chunks copied in storage order all overlap: 47,000 of them for 750 GB. One cursor each would take 5 GB. Runs are arranged in the fewest
*lanes* of disjoint runs, so a compacted base or layer costs one lane however large it is. Lanes beyond 12 MB of buffers are merged in
passes through local files. That is slow, and meant to be rare: folding 2.5 GB of log took 40 s from 450 unmerged slices and 5.8-7.2 s from one
layer. It is why compaction runs all the time, and why it rewrites an overlapping base.

My first reader counted three blocks a lane but also read ahead, and opened the next runs early. With 16 MB documents that came to about 100 MB
a lane, which I found by adding it up rather than by a crash. Huge blocks are now fetched only when needed and let go when read, and
`HugeDocumentsIT` runs two such merges in an agent's heap.

## Small reads
Restoring 10,000 tiny collections makes 10,000 scans of the same few runs. Reads up to 64 KB are cached, and the key filter also holds
each collection's UUID, so a scan skips slices that span its range without touching it. In `RunReaderTest` those scans make under 200 requests.

A lookup is a scan with another choice of blocks. Sharing the code gave it read-ahead and the memory bound for nothing.
