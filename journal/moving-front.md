# One moving front, and a fold that does not allocate

Figures are from `scripts/bench-read`: 3.2 GB in a base and 68 hourly layers, the directory server with 20 ms added, 8 cores of a shared 32-core
machine, a 2 GB heap. Every run's answer was compared with documents that the generator computes without a fold. The load was between 3 and
270, so processor time varies by 20% and wall time by far more. Rows side by side were taken at a load under 15 unless stated.

## The problem
Writing a member's files needs 600 MB/s of folded documents. The reader gave each lane a fixed share of 2 MB. That fails in two ways:

- Ids that were inserted since the base are in one layer at a time, so the one busy lane read 32 KB per round trip while 68 idle ones held
  the rest of the memory. One thread made 18 MB/s.
- Folding ranges side by side opened every layer anew for each range: 6,160 requests a GB.

It also made several objects and a copy of the body for each version, and a hash map and a new document for each diff.

## The roofline
Decompression is the floor. A profile of the new code gives zstd 36% of about 5.5 core-s/GB, so 2 core-s/GB, or 4 GB/s on 8 cores. The store
sends 0.51 GB for each GB, which in requests of 2 MB is 256 a GB, plus an index for each run.

## The design
One front moves through the keys. It takes blocks in the order of their lowest keys, across all runs, and cuts a piece when it has passed 32 MB.
That same order is the queue of requests, so the read-ahead goes to whichever run is needed next. A request is kept until the last piece
that needs it has decoded its blocks.

| Choice | Why |
|---|---|
| A request that is needed now is sent even over the budget | Otherwise a slow thread's requests would stop the others |
| Blocks are released one by one, not with their piece | A hot key's piece can be gigabytes |
| A run enters the merge as a lower bound, and gets a buffer only when that comes to the top | Memory goes by the real overlap, also among huge documents |
| A run that cannot be opened becomes one block that covers all its keys and throws | Failing at once would fail pieces before it. Failing only one piece would let the next succeed without it |
| Request sizes go by the square root of a lane's bytes | That gives the fewest requests for a given memory. They are powers of two, so that members agree |
| Read-ahead starts at 4 MB and grows with use | Many readers want only their first document |

A diff is first worked out as stretches of the old document and new bytes. The stretches keep their order, so the result can be written over the old
document, and then only what moves is copied. The plan had been two buffers used in turn, which would still copy a hot document each time.
The old diff is kept as `PlainDiff`, the oracle of a property test.

## Gains

| | Before | After |
|---|---|---|
| Pieces on 8 threads, cold; warm | 214; 247 MB/s | 844; 1,100 MB/s |
| The same, core-s/GB | 22.6; 12.6 | 8.7; 6.3 |
| The same, requests a GB | 6,156 | 346 |
| One thread, as a load reads | 18 MB/s, 12.5 core-s/GB, 3,787 requests a GB | 281 MB/s, 6.1, 476 |
| 9,500 scattered keys | 1,100 keys/s, 7,600 requests | 8,500 keys/s, 4,750 requests |
| One key | 0.11 s, 138 requests | The same |
| 30,000 `$inc`s on 188 KB: one long string | 2.7 core-s | 0.02 |
| The same: 6,000 fields, the counter first; last | 6.0; 6.0 | 0.02; 2.9 |

The reader and the fold were written together, so the first rows are their sum. What can be told apart:

| Change by itself | Effect |
|---|---|
| The fold and the diff, with no store (the last two rows) | As above |
| The order of read-ahead, at the old memory of 12 MB a stream (load 95) | 18 to 256 MB/s on one thread |
| A stream's memory: 12, 32, 128 MB | 1,944, 818, 424 requests a GB, and 9.2, 6.8, 6.0 core-s/GB. The speed stays: one thread is the bound |
| For lookups, reading through gaps of 192 KB instead of 128, with 160 requests in flight instead of 128 | 4,750 to 3,350 requests, and 525 to 755 MB |

On 10.5 GB, 32,000 keys then took 11,400 to 11,900 a second through the server at a load of 77, and 4,900 in a cold JVM. The goal was 12,000. With local files in place of the
server, and the same 20 ms, the small store gave 12,400 to 13,600. At loads of 100 to 270 it fell to 3,000 to 4,100. At 80 KB a key, 12,000 keys/s needs 8 Gbit/s; the gap is
not chosen from the link's speed.

## Wrong guesses, and what lost
- I took 6.3 core-s/GB for the fold's cost. A profile showed a fifth of it in the collector, marking the generator's 3.6 million writes. With those out of the heap
  it was 4.1 to 5.2. The generator's arrays later ran a 288 MB heap out of memory at 10 GB, and I first suspected the front.
- A 64-bit sketch of a diff's names, to spare most fields their hash: 3.9 to 5.0 against 4.1 to 5.2, side by side. That is noise, so it was dropped.
- A diff still walks the document up to its last changed field, at 16 ns a field. Remembering offsets would help only while nothing changes size, and was not built.
- The list of a read's runs is still held whole: about 50 MB for 750 GB. Only indexes and blocks move with the front.

## The budget
The agent's heap was 288 MB, and each buffer a constant that fitted it. Now the heap is a sixteenth of the machine, and the reader's streams, caches and the sorters of
the copy are fractions of it. At 288 MB they have their old sizes, and the integration tests run there. Constants that shape stored data or commands to the server stay constants.
The log's buffers and the turn for huge documents are still sized for the smallest heap.

A large heap is used when it is there: with 4 GB, an agent that copied 400 MB of noise reached 1.2 GB resident, against 430 MB. It is handed back when the agent is idle.

## Sizes

A reader moves through the keys in pieces of 32 MB, in requests of up to 16 MB. A restore by files folds pieces on all its threads, and most other readers on one for each stream.
