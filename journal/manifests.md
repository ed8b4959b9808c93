# Listing the runs of a 750 GB shard

## Problem

A base of 8 MB chunks has 94,000 runs at 750 GB, and a week of busy layers has 54,000 more. A manifest was one document, decoded
whole, and whoever read a shard kept the whole list. Every agent in a restore reads the catalogs of all shards, and so does a `get` that
cannot tell the owner from the id. Nothing had been tried at that size.

`BookkeepingBenchmark` takes each path over `HugeGroup`: two such images and 168 layers of 320 runs. The runs are tiny but have real key
ranges, so the figures are for the lists alone, without real blocks, indexes or filters. One group stands in for each of 48 shards. The
heap is what was live at a forced collection, sampled four times a second, above the start. Single runs on a busy shared machine.

| Path | Heap limit | One document: peak | In pages: peak | Requests, in pages |
|---|---|---|---|---|
| `get` on all 48 shards | 1 GB | out of memory | 84 MB | 16,608 |
| A restore's agent: 48 catalogs, then sizing and opening its own shard | 320 MB | out of memory | 73 MB | 45,849 |
| Sweep | 320 MB | 90 MB | 37 MB | 95,942, once: 94,000 ask if a link is a seal |
| Resuming a copy and writing its manifest | 320 MB | 34 MB | 20 MB | 94,001 |
| Deciding on a base and writing its first piece | 320 MB | 78 MB, of which 68 kept | 78 MB, of which 40 kept | 446,586 |
| `verify`, with the group listed 8 times | 1 GB | not finished in 400 s | 80 MB | 267,320 |

The suspects were the sweep and compaction, and both fitted. What failed was every path that looks at all shards. (The old `verify` is
not a fair match: it read the one group's runs eight times. But it did hold every group's list at once, and every key it had checked.)

## Options

Only the first was built.

- **Pages inside one object, after a table of their key ranges.** The manifest keeps one key, so slots, drafts, the sweep and the naming of
  damage are as they were. The first request takes 48 KB: all of an hour's manifest, or a base's table. A lookup among 100,000 runs is two
  requests and under 64 KB. Tables and decoded pages share 16 MB of cache in a process.
- **A page to an object.** A draft could then reuse its pages instead of writing the list again after each piece. But a small manifest would
  take two requests, and the sweep would have another level to follow.
- **The runs in the layer's own record.** It saves one of a lookup's two requests for a layer, but only where a layer is one run. Every
  link and every permanent seal would carry 168 more references.

A layer's record does say whether it changes the catalog, so reading a shard's catalog opens almost no layer. `verify` now goes a group
at a time and remembers one bit for each object.

## A surprise

Opening one collection for a restore made 45,000 requests before the first document. A merge holds 128 lanes in memory, and a week has
168 layers, so most of the collection's log went through local files in one go: hundreds of gigabytes at full size. Such a scan is now
cut into pieces of 1 GB, which costs one more reading of the indexes. The table does not show it, as the tiny runs come to less than a
piece; `RunReaderTest` does. More lanes would have meant 38 MB for each open cursor at the 336 layers that a base can have.

## Left as it is

- A `get` still makes two requests for each layer of each shard that may hold the id: 346 for one shard, whatever its size. On 48 shards
  that cannot meet 2 s. A tier of days would cut it about six times, at the price of writing the log once more.
- An image copied in storage order has no useful key ranges, so until compaction rewrites it a lookup opens every chunk.
- A scan holds the references of all the runs in its range, about 50 MB for a whole shard. Each path above was measured alone.
