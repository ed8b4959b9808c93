# The sweep and new bases at full size

A shard of 750 GB has about 330,000 keys after a week. Everything here ran on 8 cores of a machine whose load was 50 to 100, once each, so trust the counts over the times.
The stores are stand-ins: in memory, with a delay, and with generated listings. No figure includes the S3 client's own work.

## The sweep's memory

It held a group's whole listing in a `TreeMap`, and three agents died in turn at 1.5 million keys.

| Option | Memory | Why not, or why |
|---|---|---|
| Read the names first, and stream the listing past them | A bit for each name | It reverses the order on which the sweep's safety rests |
| Keep sizes in arrays | 40 MB at 10 million | Only the commands want sizes, and only of garbage |
| **A bit set for each thousand numbers** | About 2 bits a key | Chosen. The commands list the thousands that have garbage again, for their sizes |

`SweepBenchmark garbage 10000000` runs two rounds in a heap of 32 MB: 34 s and 20,024 listings. The second look now compares keys, and no longer sizes and dates.
That is enough, since it is the second sweep's own finding that makes a delete safe.

Log links were also held all at once, each with every epoch there had ever been. The sweep reads them 256 at a time, a reader keeps only each link's last epoch without its shards, and epochs below the floor go when the next one ends.

## Deleting

64 deletes at once from each group is 2,500 a second, against 3,500 for an S3 partition that all 49 share. One refusal ended the compaction job, and its successor waited out a new grace period: 15 of 15 sweeps died.

A group now sends 16 at a time, 50 a second, so all together stay under 2,500 and need no staggering. A refusal doubles the pause, and each batch that passes takes 5% off. Against a store
that allows 5 a second, an hour's 4,200 objects all go within 20 minutes, with under 10% refused (`SweepAtSizeTest`). After 30,000 deletes it looks again, so that a long backlog is not deleted on the word of an old finding.

## `delete` and `prune`

Both swept the groups one after another, `prune` twice. With 330,000 keys a group, 75 ms a listing and 20 ms for other requests:

| | Before, 2 groups | Before, 49 (computed) | Now, 8 groups | Now, 49 |
|---|---|---|---|---|
| `delete` of an hourly backup | 68 s | 28 min | 0.2 s | 0.2 s, 50 listings |
| `prune`, with nothing to delete | 130 s | 53 min | 38 s | 125 s, 16,465 listings |

The figures before are from the directory server. `delete` lists only that backup's folders. `prune` lists all groups at once, and once. Its floor is the 25 s of one group's 330 listings. At 49 groups it
is bound by the processor, and over half of that is decoding 16 million run references, of which it needs only the key. So the goal of a minute is missed on 8 busy cores. Garbage comes on top, at whatever rate the store allows.

## A new base

`BaseBenchmark 2000000 N`: 1.95 GB from an image and 68 layers, 20 ms away, checked afterwards.

| | MB/s | core-s/GB | Reads a GB | 750 GB (computed) |
|---|---|---|---|---|
| Release 0.1.0 | 35 | 19.9 | 22,636 | 6 h |
| The reader with one moving front, one piece at a time | 71 | 14.7 | 1,339 | 2.9 h |
| Four pieces at once | 139 and 164 | 15.7 and 16.6 | 1,288 | 76 to 90 min |

An hour needs 210 MB/s, which these runs did not reach. Pieces go in sets, with one manifest after each, which also cuts the manifests that are uploaded to a quarter.
A failure in one piece stops the others between runs. An interrupt could have met one in the middle of a link, and cost the lease.
After a restore half of what is stored belongs to dropped collections, so pieces that hold nothing else are not read.

## What requests cost

At $5 a million writes or listings and $0.40 a million reads, new bases for 48 shards fall from about $3,400 a month to $200, by the counts above. But the log alone is 1.1 writes a second in each group, or $700, and
a quarter of the storage is $725. Reaching that would take a slice inside its link, or a slower beat. Neither was tried.

## `verify` and `export`

The compactors already read every object, slowly, and saved how far they were. `verify --agents` only asks them to hurry, and waits. A new kind of operation would have taken the lock from the hourly backups for hours.
The comparison with the live cluster is still one process. `export` writes to the operator's disk, so it is shared by `--shard` and not by the agents. Neither was timed at size.
