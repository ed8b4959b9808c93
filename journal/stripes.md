# Images of random ids: sorting in stripes

## The problem
A collection whose ids are in no order is [copied in storage order](id-ranges-against-storage-order.md), and each 8 MB was sorted into a run. Those runs
all overlap: 100,000 of them for 750 GB. Until compaction had rewritten the image, hours later, one `get` read 100,000 indexes and a rewind did not finish.
A load or a build had to sort it all through local files.

## Options
Only the last was built. The first has a prototype's figure, and the others are reasoned.

| Option | Cures | Against it |
|---|---|---|
| Build files from the runs unsorted, and set aside the documents that the log touches | The build: 10.0 core-s/GB against 8.5 for a sorted base | An image can hold an untouched document twice, and the second copy must be known before it is written. That takes a filter of about 1 GB and a spill of every key. Record ids would depend on the runs, and a build could not resume within a collection |
| Look keys up in the previous base and its log | `get` and the rewind | A first backup has none. And a full backup is often taken because the older history is in doubt, so `get` could differ from a restore |
| Store a directory from keys to runs | `get` and the rewind | A new stored object, 2% of the data, and three requests a key instead of one |
| **Sort larger stretches while copying** | Every reader, with no change of format | The backup does the sorting, and a takeover loses more |

A stripe is a 64th of the collection. It is also no larger than what the holder has stored in its turn, so that holders who die every minute still make progress. That
ramp adds about 20 stripes at 750 GB (computed). With 64, those and a few dozen layers stay near the 128 lanes that the smallest heap merges directly.

## Figures
`scripts/bench-read`, 3 GB, 4 layers, a store 20 ms away, 8 cores at a load of 30 to 70, the warmest of several runs. The middle column is what this size gave before.
At 750 GB it would have 250 times the runs, while the last column's 85 stripes stay.

| | Ordered ids | 400 overlapping runs | 85 stripes |
|---|---|---|---|
| One key: lookup alone; requests | 0.10 s; 10 | 0.53 s; 404 | 0.16 s; 94 |
| 9,000 keys: keys/s; requests | 13,700; 2,300 | 1,800; 3,650 | 6,600; 4,450 |
| Everything: core-s/GB; requests a GB | 3.3; 268 | 4.7; 956 | 3.8; 405 |

Scattered lookups are at half the speed of ordered ones. One in a hundred absent keys passes a run's filter, so 85 stripes nearly double the blocks that are read.

The backup pays. `lab bench --shape random-ids --size 2500MB --shards 1 --members 1`, the second backup of each agent, one run each, restores not included:

| | Seconds | Cutline and the store, core-s/GB | Agent's RSS, MB |
|---|---|---|---|
| Release 0.1.0 (load 200) | 16.8 | 13.4 | 481 |
| Stripes through local files, a heap of 288 MB (load 50) | 17.3 | 24.1 | 474 |
| Stripes in memory, a heap of 2 GB (load 80 to 180) | 21.6 | 19.2 | 2,344 |

The loads differ, and so do the two builds in other ways, so only the processor time means much: 6 to 11 core-s/GB more. A large collection always goes through files.
Compaction's rewrite of the image no longer does, which was not timed.

## What I got wrong
I gave a stripe a 24th of the heap and left the worker's ordinary pile allocated beside it. Adding it up for six workers and documents that do not compress gave the whole
288 MB. Now it is a 36th, and the idle pile lets go of its pages. `ImageLimitsIT` copies 1 GB of such documents with a peak of 436 MB resident.

Both integration tests first passed without making a stripe. Their documents were 100 KB, and those are read by id whatever their order. Printing the overlap showed 2.
They now use 10 KB, and one requires an overlap of 30 to 110; it was 79.

## Sizes

A secondary seldom holds a collection in the order of its ids, as several threads apply the inserts. Ids that are only shuffled among their neighbours go straight into runs, and documents over 1 MB are left out of stripes.
With over six workers an image has more than 85 stripes. A new holder starts with small ones.
