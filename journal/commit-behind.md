# A copy reads on while its chunks are committed

**Problem.** With the store 100 ms away, a full backup of 1 GB spent 39 s on its chunks, against 4.5 s with no delay. That computes to 8 hours for 750 GB.
A model that wrote none of the code found it; no backup had been timed with a delay. Each worker waited for its own commit, so nearly every chunk had a link of its own, and a link is three round trips.
The copy also stopped at six workers. And its chunks of 3.6 MB, as stored, would cost a restore of 48 shards in ten minutes 8,000 reads a second.

## Options

| Option | Outcome |
|---|---|
| Take a slot without waiting for the link that is on its way | Nothing by itself, in that model's trial |
| That, with 32 slots, and a thread for each commit | 4.5 s at 100 ms, in the same trial. Each worker still waits for its upload, and every chain gets 32 slots to plug |
| Drop the reads before and after a link | Not built. They are how a holder notices a bucket that went back |
| **One queue for all workers** | Chosen. Uploads run side by side within an eighth of the heap, and one thread commits the longest prefix that is up |

One order for all workers is stronger than needed, and simpler: "this range is done" is just a later entry, and nothing is committed after a failure. A worker no longer has a thread for uploads.
Only a fast copy reserves more slots: 32, and 128 once it has run out. At most 64 chunks are uncommitted. At `--max-rate 20MB` or less none is, as before.

## Larger chunks and more workers

A group of over 5 GB gets chunks of 20 MB in place of 8, if the agent has 720 MB. A base's runs are already larger, so earlier releases read them. Beyond six, a worker needs two cores, 120 MB of heap and 512 MB of data.
With more workers a collection of random ids gets more stripes, so that a takeover still loses at most a tenth of it.

Reading 3 GB in an image and 6 layers with `scripts/bench-read`, whose generator was changed to cut the larger chunks:

| | 8 MB | 20 MB |
|---|---|---|
| Requests of a restore by files, for 1,361 MB | 403 | 169 |
| 48 shards in ten minutes, shared (computed) | 9,200/s | 3,900/s |
| Requests of a load with 288 MB | 1,194 | 959 |
| Requests of a `get` | 14, 15 | 14, 15 |

A lookup still reads one index and one block of the image. The index is 2.5 times as large.

## Speed

`scripts/bench-image` on a 32-core machine, with one member and all files in memory. With a delay, each upload is also held to 80 MB/s.
Seconds from the first chunk to the last, and in brackets for the whole command. One run each, not alternated.

| Data, and the agent's cores | No delay | 100 ms | `verify` |
|---|---|---|---|
| 1.05 GB, 16 | 2.1 (3.4) | 2.4 (15.0) | Passed |
| 1 GB of random ids, 16 | 2.9 (4.0) | (14.9), with other uploads among its chunks | Passed |
| 10.5 GB, 32 | 10.4 (12.2) | 10.8 (23.5) | Not run |
| The same with `--max-rate 400MB` | | 26.2 (39.4) | Not run |
| 10.5 GB, 16, while the machine's host was overloaded | 21.8 (24.2) | 20.8 (33.9) | The run met its time limit |
| 10.5 GB, 16, before the change | 22.4 (23.9) | Not run | Not run |

So the delay costs the copy itself at most 14%. The gain from more workers shows on 32 cores, and has no clean run on 16. The changes were not timed apart.

What is left of the delay does not grow with the data. A trace showed about 120 round trips in turn, of which an hourly backup has some 80: mostly the ledger and the chains' tails, read again by each step.

## What I had missed

The first version could have 64 uploads under way. On a slow link they would all have timed out together, as [reads once did](bugs/slow-link-never-restores.md).
I saw that on rereading, and no test had. Large uploads now take turns by the same class as reads, apart for each group's images, layers and log.
