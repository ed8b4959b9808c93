# A full shard's count of documents, and a table of shapes

## The problem

No restore had held more than 60 million documents on a shard, and the design is for 750 million. The store of many shards came from a program outside the project, and so did the runs of awkward data.

## The generator

| Choice | Why |
|---|---|
| Each shard's part lies in its group's folder, and a last step adds the chains | Any number of hosts can write at once, and an interrupted part is written again with the same bytes |
| Documents are 65,536 bodies with their own ids and indexed fields written in | Making each from words costs more than compressing it. In a profile, zstd was 40% of the generator, and copying the bodies 18% |
| An hour's writes are columns of numbers | A full shard has 13 million of them an hour |
| Under a hashed key, each id is tried with salts until it falls into its shard's range | A shard's host cannot afford every other shard's documents. Unlike real ids, those of two shards do not interleave |

It is hardly faster than that program was: 27 GB took 7 to 8 minutes on two cores. 750 million small documents took 4,550 core-s and a heap of 14 GB.

## 750 million documents

Every figure is one run on a machine with eight times as much work as cores. The shard had 749,914,440 documents of 140 bytes, or 106 GB, in 6,701 runs of a base and 68 layers, which took 18 GB.
To fit the disk it had two indexes and zstd. Its one member had eight processors and the default memory, which was 4 GB there.

A first run was stopped for lack of disk after 555 s and 1,840 core-s, when it had written every document and most of the second index.
In a second, the agents were killed at 98% of the documents, and one index's file was moved to another disk. They were started again 90 s later, and the build went on from 92%.
**That restore ended after 748 s** with every document counted, and with the member's own check of its files. The forecast of the first had been 594 s. The member then matched the generator, in every document and in each index's count.

| What it showed | |
|---|---|
| Memory | The build's resident size stayed at 4.4 GB, and the agent's under 0.7 |
| Disk | The spill file of 16 GB stays whole until its index is merged, so 26 GB of files need 42. The plan said 85 GB, as it [took updates for documents](bugs/updates-counted-as-documents.md) where folding is dear |
| The disk check | It counted spill files for the index on `_id`, which needs none. By arithmetic that was a quarter of its answer here. Fixed before the run |
| The plan's count | 608 million, which is 19% short. Not changed: it rests on three stretches of keys. A store of 12 million documents in runs of 512 KB erred by -2% to +20% at twelve times. Scaling by the whole versions alone should be steadier than by all bytes, and needs indexes that the plan's budget does not allow |
| Progress | It said "4s left" when the documents were written, and the merge then took over a minute. The time left now counts the merge |

## The plan for 48 such shards

48 stores of 18 GB do not fit. So each of 48 groups got manifests of its own, which named hard links to the one shard's runs, under a hashed key. That has the full count of runs, and no cache can share between groups.
But each shard owns only a 48th of what it stores, so the plan's counts and its disk check mean nothing. The target had two shards.

With the default 4 GB the plan took 94 s and 42 core-s, and at most 386 MB survived a collection. With the least memory, which gives the command 1 GB, it took 67 s and 591 MB, and ended in a refusal for lack of disk.

## Shapes

[The table](../docs/performance.md#awkward-data) has the figures. New shapes were wide documents, long ids, capped and clustered collections, collations, partial indexes, decimals, other languages and `$out`.

- **The forecast gave each document one entry in each index.** An indexed array of 30 has 33, which by the model's own prices is 2.6 times the work. `ArrayEntries` now samples four blocks of up to eight large collections. Reading the model found this; no timing has confirmed the gain.
- **Text in other languages** cost 19 times plain data for each byte, with 25 times the entries, in one run of 122 MB. A fourth of that was the server's. Only ASCII words shared a question, so each Chinese phrase was asked about alone. Now 1,000 such phrases take under 100 strings. A later run of that size, on a quieter machine, cost 17.6 times plain data, so no gain is shown.
- **Many small collections** fetched 17 MB of 6 stored, and 41 of 17 in a larger run. The cause was not looked for.
- **Prose** still costs [62% of what it did](words-and-shapes.md), and the goal is half. Nothing was tried.

A first version of the table counted the agents' compilers, and took the forecast from the restore itself, which has none if it ends within 8 s.

## What bounds the misses

The goals were that no shape has the server build an index, costs over three times what plain data does apart from the index entries that it adds, or fetches over 1.2 times its stored bytes, and that each forecast is within a factor of two.
In the run of all shapes at ed571252, the first and the last were met. 500 sharded collections blocked writes for under 5 s, where the goal was 10. Tokens cost 1.7 times what prose did, where the goal was 2. These figures are above a goal:

| Shape | Figure | What bounds it |
|---|---|---|
| `tenants`, `departments` | 40 to 51 ms a collection, where the goal was 8 with 20,000 | [The server creates one table at a time](cost-of-a-collection.md#why-batching-cannot-reach-the-goal), in about 7 ms, and the restart meets each again |
| `prose`, `tokens`, `languages` | 12 to 22 times plain | A document has 76 to 122 entries in place of 3, and [the server is asked about new words](words-and-shapes.md) |
| `fifteen`, `wildcard`, `lines` | 3.2, 3.5 and 6.4 times | A document has 39, 48 and 23 entries in place of 3 |
| `slivers` | 5.7 times | It has 30 times as many documents for each byte |
| `collated` | 4.7 times | [Only the server can give a string's collation key](index-kinds.md). A sixth of what it adds is the server's |
| `databases` | It fetches 21 MB of 13 | The command and the leader each read every database's views, which takes a block of 17 KB. These databases store 26 KB each |
| `databases` | Writes are blocked for under 11 s | The table for each database's views is created under the block, as a restore that is cancelled must have changed nothing. This grows with the databases that lack one |
| `ranges` | It fetches 12 MB of 5 | [Each process reads the routing tables](many-ranges.md#the-same-on-an-idle-machine), at 20 bytes a range, and a range here holds one document |

Two causes were mended on the way.

- **2,000 zone ranges blocked writes for under 7 s**, in one run. The server inserted them in 0.2 s. The search for a client's undone change then asked about each of them, one query at a time.
  It now reads each collection's ranges once, and the switch fell from 4.7 s to 1.1 or 1.2 in three runs.
- **Up to 16 threads asked for one run's index at the same moment.** When the others waited briefly for the first, `databases` fell from 23 MB to 21 or 22, and `zones` from 24 to 23. That [was taken back](bugs/shared-index-fetch-stalls.md).
