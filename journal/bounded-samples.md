# Samples that cost the same at any size

Before a build, the plan and each holder estimate the disk that it needs. During the build, the holder has its server check the keys of some documents.
On 48 shards of 27 GB, each a base and 68 layers, the estimate ran agents and the command out of memory. With more memory it delayed the builds by 23 to 40 s.
A holder used 52 core-s against its peers' 13 and fetched 1.7 GB more, so holders were the last to finish.

## What was wrong

- Both samples opened ordinary streams, which read ahead in every layer, and closed them after a megabyte.
- They wanted live documents. The head of a queue is dead, so the key check folded all of it on one thread, and doubled the download.
- The estimate counted every stored version as a document. It asked for 1,577 MB to restore 101 MB.
- It sampled each large collection by itself, and no small one. So 600 equal collections were taken to be uncompressed, and 48 merged shards gave 48 samples.

## The design

`run/BlockSample` lays all runs of the wanted collections end to end, and picks blocks at even steps of their bytes. One pick reads one index and one block.
Each pick stands for the same share of the bytes, whichever collection or shard it fell in. So nothing grows with their number.

`past/DocumentSample` gives two views of such a spot. The stored view is the whole versions in that block. The folded view reads a narrow range from there in every layer, and gives the live bytes for each stored byte.
The range is cut by the runs' indexes, so it is bounded in stored bytes, dead or not. A key with megabytes of updates is not folded.

`filebuild/DiskNeed` looks only as closely as it must:

1. With eight times the room that uncompressed data would take, it reads nothing.
2. Otherwise it takes 24 stored spots. That counts dead versions, so it is an upper bound. Updates count twice, as one may fill in an indexed field.
3. If that does not fit, it folds the spots. Only this answer can refuse a restore. If most spots fell in collections that are mostly dead, the others are sampled again by themselves.

The key check folds its spots if that costs under 2 MB. Otherwise it uses the stored versions, and folds only to confirm a mismatch, as a dead document may be one that no index would take.
The price is that in a large collection it does not see a field that only updates have set. The edge cases and each member's own check of its files remain.

## Figures

One generated shard of 8.5 million documents (8.4 GB) in a base and 68 layers, a store 20 ms away, and a cold JVM with two processors. Each is three runs, in turn, at a load of about 85.

| | Estimate | Requests | MB fetched | core-s |
|---|---|---|---|---|
| 58da9248, 9 GB free | 7.6 GB | 1,118 to 1,137 | 585 to 603 | 5.6 to 7.0 |
| Now | 7.4 GB | 116 | 6.5 | 1.0 to 1.4 |
| 58da9248, 1 GB free | 7.6 GB | 1,781 to 1,797 | 1,050 to 1,066 | 8.5 to 9.9 |
| Now | 5.9 GB | 836 to 919 | 45 to 61 | 3.4 to 5.0 |

On real servers, one run each: a queue with 1.5 GB logged and 4 MB live now fetches 814 MB, where it fetched 1.6 GB. With the oldest 70% of 971 MB deleted, a restore fetches 500 MB, which is what is stored.

On three shards of 27 GB, on machines of two cores with the default memory, one run placed its order 3.0 s after the command, and the builds began at 6.2 to 6.6 s. The goal is 5.

## What failed, and what is left

- **Folding first.** A fold needs the index of one run in every layer, and most of an index is its key filter. The first version then took 30 s to plan four shards whose filters were 1.4 MB each, as they pushed each other out of the cache.
  Caching indexes without their filters, for reads of ranges, made that 7 s.
- **A margin of a tenth, and updates counted three times.** That sent a shard with 10 GB free and a need of 6 to the fold. The fold has fewer spots, so it cannot repay a margin for the sample's error.
- **Whole index entries.** With 20 indexes the estimate was 1.6 times the files and as much again as their indexes. Leaving out the prefixes that neighbours share made it 1.2, and they now count whole only in the spill files.
- **Left: a fold under many large layers is not a few MB.** It fetches about 20 MB of filters a spot at 750 GB, by arithmetic. An index has one checksum, so its blocks cannot be read without the filter. A count of deletes in each manifest entry would spare most folds.
- **Left: the error is one spot.** That is a 24th of the stored bytes, or an eighth under large layers. A queue whose log is 50 times its live data may be taken for empty. The build's own watch on the disk then stops it.
