# A shard of 750 GB on 10 GB of disk

Every figure for a real shard had been scaled from 10 GB. [Performance](earlier-figures.md#one-shard-at-full-size) has the results.

## The store

A manifest needs each run's stored size, and an index needs each block's checksum, so neither can be known without compressing.

| Option | Verdict |
|---|---|
| Generate blocks on request, padded to one size and one checksum | One huge collection, but compressing would cost as much as the reader that is timed. Not built |
| The same object under many names | Its keys would repeat |
| **One collection under many UUIDs** | Chosen. It does not try a sort of 750 million index entries |

Only a block's first key spells out its UUID. That goes into an uncompressed zstd frame of its own, which is overwritten in each reply. A CRC is linear, so UUIDs with equal CRCs leave
every checksum valid. Key filters do differ. I first made them on request, and a profile showed that 48% of the "survey" was that. They are now stored.

## What it changed

**Key filters.** With 10 bits a key, 85 stripes and 68 layers gave 1.5 false blocks for each key. With 16, a survey of random ids fetches 14.8 GB instead of 20.6, and takes 77 core-seconds instead of 101.
Ordered ids gained nothing: true hits alone make it read the layers whole.

**The rewind.** The survey of ten minutes takes 149 s, at the store's limit of requests. Clients would add a quarter to the damage meanwhile, and rewriting would come on top.

| Option | Verdict |
|---|---|
| Block first, then survey, then rewrite | Nothing fails after the first live change, but the two still add up to over 5 minutes. Not built |
| **Count, block, and look up while rewriting** | Chosen from 250,000 keys on. An unreadable object now leaves the cluster dirty, so smaller rewinds keep the old order |

Each shard decides alone, and the rows keep their form. The count may be wrong in any way, as the proof is still a whole survey.

On real servers, 2.25 million dense documents were rewound in 79 s, with writes blocked after 3. The forecast of 209 s is priced for scattered ones, and knows nothing of the cache.

A shard that had gained a range looked up every key of all 48 logs. A move raises the version of a chunk that its donor keeps, so only shards whose version has risen, or that own nothing, are now read.

**A new base.** Its benchmark kept the store in the heap, and nearly a third of its time was the collector. With real uploads four pieces kept only two cores busy, so there are now six: 184 MB/s became 236.

**`prune`** decoded every run reference for its name. It now reads only that. It took 125 s on busy cores and takes 62 s on idle ones, so the gain by itself is not known.

The cost of requests is as in [compaction at full size](compaction-at-size.md#what-requests-cost): the log's two writes for each slice exceed the goal by themselves.
