# One memory for all readers

A stream's budget counted only the blocks that it had fetched. Each run that it had open also kept its whole key filter, and three objects for every block: about 0.4 MB, in each of 69 layers, and more for the runs opened ahead.
Nothing bounded the number of streams. The disk check opened 32, and 500 MB were not enough.

## What holds memory now

| What | Bound |
|---|---|
| Key filters | None is kept by an open run, only its answers. The cache drops a large one if the reader wants ranges |
| Indexes on their way from the store | A 24th of the heap, for all readers |
| Plans of blocks | Packed into about 20 bytes a block, and taken from the stream's own budget |
| Requests, and what is read ahead | A third of the heap, for all streams |
| One decoded block of each layer | Not shared: about 2 MB a stream under 68 layers |

## Options for the shared third

- **Make a stream wait for its part.** A caller may hold one stream while it opens another, so two callers could wait for each other. Not built.
- **Give each stream what is left when it opens.** This was built first. But a load opens 16 short streams beside its three long ones, and a long one that came at a bad moment would have kept requests of 32 KB for hours.
- **Give all the same fraction of what they want, and look again at each piece.** This is `run/StreamMemory`. A stream that stands still keeps what it has already fetched, so the sum can pass the bound for a while, by the logarithm of their number.

Builds and compactions read through `RunReader.pieces`, with a budget that their caller has already divided.

A collection that was filled from dozens of merged shards still opens a stream on each for one scan, until its next base. That is several MB for each source under many layers.
