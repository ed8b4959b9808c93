# Where a restore by files lost its time

## The problem
A restore of 7.9 GB [on separate machines](files-on-separate-machines.md#speed) took 1.8 times what its link needed, and built almost nothing for its first 10 s. Sharing the download made it slower.
An agent peaked at 1.2 GB, and a backup had become slower.

Each machine's processor, link and disk were sampled every second, beside the collector's log and a stack sample every 10 ms. The machines are as before, with a worse link: the store's machine
sent 235 MB/s at most, and lost packets. For a fast link, each member read a copy of the store from its own disk. Each figure is one run unless more are given.

## The dead start was too many requests
The link was full from the fourth second, and the processors idle. The reader had sent all that its memory allowed, 160 requests of 2 MB. A link shares itself equally, so the first piece came no sooner
than the last. Three members reading at once, with no build:

| Requests at once, each member | MB/s, each | Median, s | Slowest, s |
|---|---|---|---|
| 4 | 28-37 | 0.2-0.3 | 0.6 |
| 8 | 65-88 | 0.1 | 1.0 |
| 32 | 61-78 | 0.5-0.7 | 5.2 |
| 160 | 34-41 | 3.0-4.1 | 16 |

The stalls also held up the build's 30 s saves, and a lease's renewal. They are longer than the 4 s for which sharing builds wait for each other, which probably made the earlier straggler.

| Open requests | Whole restore, s |
|---|---|
| As many as fit in memory | 77.3, 77.2, 80.1 |
| A `RequestWindow` that follows the replies' delay, from 12 MB and 200 ms | 116 |
| **The same from 32 MB and 400 ms** | **58.0, 75.3, 67.0**; the link alone needs 46 |
| The same, sharing the download | 43.7, 36.9, 46.8, 39.9 |

The first window lost because this link gives a few connections only 30 MB/s, and slow replies kept the window there. A fixed number would starve a fast, distant store.
In the run of 67 s the link was not shared evenly, and for its last seconds one member downloaded alone, at the 70 MB/s that one member gets. On a fast link, with 68 layers 20 ms away, six warm builds
with the window ran at 448 to 691 MB/s and six without at 468 to 715. A lease's renewal still timed out once with the window, in a shared download.
Taking a whole request off for each late reply emptied the window once a round, which a simulated link of 1,200 MB/s showed; it takes off a quarter.

## Fresh memory is slow
On these virtual machines the first touch of a gigabyte takes 4 to 6 s if the host has never backed it, and 0.7 s if it has. One cold build of the 7.9 GB, from a local store:

| JVM | To 2 GB, s | In all, s | core-s | Resident, GB |
|---|---|---|---|---|
| A heap of 2 GB, on three machines | 5.3, 6.0, 6.0 | 15.1, 15.8, 16.2 | 99, 102, 104 | 2.1 |
| With huge pages (first machine) | 7.8 | 15.7 | 93 | 2.1 |
| A heap of 600 MB (first machine) | 5.0 | 13.4 | 86 | 0.9 |
| A fixed 600 MB of huge pages (second) | 5.7 | 15.8 | 100 | 0.9 |
| Only the quick compiler (third) | 5.1 | 16.1 | 103 | 2.1 |

The optimising compiler takes 10 core-s, and has only just repaid them at 8 GB. So the request now carries the build's size. The heap is 640 MB and a thirty-second of the disk needed, within the budget.
Threads follow the heap, and below 5 GB of disk only the quick compiler runs. Huge pages lost again.

The agent had the same trouble for another reason. The serial collector resizes its generations only in a full collection, and makes none until the heap is at its limit. So the young generation stayed at 7 MB,
every buffer was promoted, and garbage filled the whole budget. `HeapTrimmer` now asks for a collection when the old generation has tripled.

| A backup of 1 GB, on a busy machine | Peak RSS, MB | Collections | Paused, s |
|---|---|---|---|
| Before | 1,215 | 265 | 2.3 |
| After | 489 | 62 | 0.6 |

## A lost member
Killing the primary and its agent half-way made a restore of 23 to 26 s take 40.6. The holder waits 15 s for a member that is down, and began to count only after the build.
It now counts from when the primary last heard of the member: 27.4 s.

## Many collections
With 1,000 small collections, 10.7 s of 44 were a restarted member's two checks, which read each collection's whole statistics in turn. They now ask for three numbers, eight collections at once.
With 2,000 the restore went from 107 to 61 s, on two machines of like speed. A load took 57. Of those 44 s, creating staging was 13, the server's stop and start 5.5, and the swap 3.

## What lost
**Waiting longer for a silent peer.** A build that is left behind never catches up, so I let the others wait a second for each GB, 12 s here. With one member paused for 7 s, the restore took 85 s in place of 47.7 and 50.8.
Builds that disagree about who can be reached skip each other's ranges, and owners then wait for those. Telling a skipped range from a late one gave 88 s, so that was not the whole cause. The heap was also nearly full
of held ranges, which now come out of the build's budget; the longer wait was not tried again after that. A finished build that goes on serving would not help, as it holds only its last few seconds.

**Working a fifth of the time beside clients,** in place of half. With 1,000 writes a second through a router, p99 went from 32 ms to 46 and 39. At half it went from 26 to 44. The median rose by 3 to 5 ms either way, and by 1 with the builds frozen.
So the cost is the build's, or that of the store which ran beside it, and pauses do not remove it. With no restore p99 ranged from 26 to 55 ms, too widely to show a goal of 20%.

## What is left
A restore of 0.5 GB on one warm 8-core member takes 8.3 s with the sampler running:

| Seconds | Step |
|---|---|
| 1.7 | The command starts, connects and checks |
| 0.4 | The leader checks, and orders the build |
| 2.2 | The build, of which about 1 is its JVM's start and opening the store |
| 0.3 | The tripwire |
| 1.9 | The server stops and starts |
| 1.0 | The arm, and the log, whose job waits a second after the restart broke it |
| 0.8 | The switch |

None of this shortened the 2 GB reference job on one machine: 11.6 to 13.7 s, against 11.7 to 14.6 before. Four times mongorestore would be under 6 s, which is less than the steps above without the build.
On a busy machine that job's processor time was 93 core-s in the six builds, 39 in the nine agents, 28 in MongoDB, 7 in the store and 5 in the command.

Starting the build's JVM before its request is known would save about 0.5 s, but it is now sized by that request. Not built.
