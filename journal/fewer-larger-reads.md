# Fewer, larger reads

**Problem.** Reads were capped at 2 MiB, since larger ones were no faster. But a bucket begins with about 5,500 reads a second. 48 shards fetch 18.7 TB with a shared download,
so ten minutes at under 5,000 a second need a mean of 6.2 MB. It was 1.6 MB.

Larger requests alone cannot do it. A run of a base is about 15 MB and one of a full backup 3.6 MB, and each took one more request for its index.
So a run that fits in a request now comes whole, with its index. A piece then holds its runs from when it is cut, so this is done only if the pieces of all threads fit in half the reader's memory.
Cutting ahead stops at a run that has not arrived, or one thread would wait for it under the lock that all the others need.

All figures are from `scripts/bench-read FOLDER 8000000-68`: 8.4 GB in a base and 68 layers, 4,335 MB stored, 20 ms away at 80 MB/s a connection. The machine's load average was 80 to 110.

| Reader, heap, threads | Requests before | After | Mean | 48 shards in ten minutes, shared |
|---|---|---|---|---|
| Pieces, 4 GB, 16 | 2,644 | 570 | 7.6 MB | 4,100/s |
| Pieces, 3.2 GB, 16, which is what a build of 4 GB has for itself | | 597 | 7.3 MB | 4,300/s |
| Pieces, 2.4 GB, 16 | | 632 | 6.9 MB | 4,500/s |
| Pieces, 1 GB, 8: larger requests alone, and no whole runs | 2,644 | 1,420 | 3.1 MB | 10,200/s |

An image from a full backup takes a request for each chunk, which was a computed 8,000 a second. [Larger chunks](commit-behind.md#larger-chunks-and-more-workers) mended that for a fresh image.

## Counted again, under 68 layers

One run each of `scripts/bench-read`, with 16 threads. A heap of 3.3 GB stands for a build of 4 GB that shares its download, and 12 for 16.

| Shape | Stored MB | Files: requests | 48 shards, a second (goal 5,000) | A load with 288 MB, each stored GB (goal 1,500) |
|---|---|---|---|---|
| `6000000-68`, a compacted base | 3,251 | 444 | 4,300 | 1,220 |
| `8000000-68-copied`, an image of ascending ids | 4,336 | 757 | 5,400 | |
| `6000000-68-striped`, the same with many short chunks | 3,252 | 593 | 5,700 | 1,290 |
| `6000000-68-striped-random` | 3,451 | 2,083 | 18,800 | 2,440, and 2,330 with 1 GB |
| The same, with 12 GB | 3,451 | 477 | 4,300 | |

Memory bounds the misses. With random ids all 85 stripes overlap, so 153 lanes each hold a request. At 6.2 MB those alone would fill the gigabyte that a build has for reading.
The plan used to assume the usual size. It now counts requests as the reader will make them, and names the setting. `doctor` still assumes it. Keeping fetched runs on disk would lift the bound, and was not tried.

## What it costs

A large request is under way for longer, so the same memory keeps fewer connections busy. Alternating runs with 4 GB took 14.5, 14.5 and 11.5 s, against 15.4, 12.0 and 10.7 s before. Those are bound by the busy processors.
With the store five times as slow, one run each:

| Heap | Before | After |
|---|---|---|
| 4 GB | 13.6 s | 17.9 s |
| 3.2 GB | | 20.4 s |
| 2.4 GB | | 26.1 s |
| 1 GB | 16.6 s | 20.5 s |

Scaled back, a build with the default heap can be fed about 2 GB of documents a second. Ten minutes need 1.25.

## A load

A load reads each collection as one stream, with a request of each layer in memory. So its memory sets its requests.

| With a heap of 288 MB | Requests for each stored GB |
|---|---|
| A stream of 12 MB, half of it for the layers' requests | 3,740 |
| A tenth of the heap | 1,660 |
| And five eighths of that for the requests | 1,420 |

With 1 GB it is 570. A smaller store, `3000000-68-copied`, still took 1,540, so the share became a ninth: 1,380.

## Slow reads

A read that takes over a second, and four times as long as others of its size, is sent again, and the first answer counts. At most one in twenty is. Before, a silent read held up its reader for 18 s, and one of 16 MB would now do so for 30 s.
`HedgedReadsTest` checks it. Its gain on a real store was not measured.
