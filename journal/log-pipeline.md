# The log in a backlog

## The problem

A model that wrote none of the code froze an agent, wrote a backlog with eight writers, and timed the log's catching up. Behind a store 50 ms away it took 21 to 43 MB/s, a tenth to a third of what MongoDB wrote,
so an import could overrun the oplog. One thread fetched, decoded, sorted and wrote each link, with two slices of 12 MB on their way, and it drained them every second.

## The change

- A slice is sorted and uploaded on a thread of its own, which then writes the link once the slice before has its own. The reader waits only for room, or for a slice that a backup or restore is waiting for.
- The memory budget sets the slices' size and number: two of 12 MB up to about 500 MB, as before, and six of 50 MB with 2 GB.
- From 900 MB on, the oplog's next batch is fetched while one is decoded.
- A write no longer runs three patterns over its collection's name, or builds a key to find its second's summary.

## Figures

One shard of one member on a quiet machine of 32 cores. The agent had 2 GB and 8 processors, and the store 50 ms a request and 80 MB/s an upload. The commits 58da9248 and 83742577 ran in turn, three times each, and `verify` passed after every run.
Figures are thousands of writes a second. The changes were not timed one by one.

| Writes | MongoDB wrote | A bare cursor | The log before | The log now | Agent's core-s a million, before and now |
|---|---|---|---|---|---|
| Batches of 100 B | 493 to 664 | 971 to 2,910 | 119, 139, 143 | 417, 437, 407 | 6.6 to 8.3, and 5.1 to 6.0 |
| `updateMany` | 57 to 59 | 641 to 1,080 | 60, 61, 52 | 125, 134, 146 | 18 to 21, and 15 to 17 |
| Batches of 1 KB | 163 to 409 | 230 to 430 | 34, 39, 37 | 184, 205, 184 | 14 to 17, and 8.8 to 9.6 |
| 100 KB | 2.0 to 8.3 | 5.2 to 7.7 | 0.44, 0.45, 0.45 | 1.9, 2.4, 2.2 | 562 to 888, and 460 to 530 |

The agent's peak memory rose from 1.0 to 1.8 GB, within its budget.

## The second round

The aim is to keep up with the writers, or to be within twice the bare cursor. Two rows missed it.

- **Small writes** reached two thirds of the writers' rate. Of 4.7 s, the reader computed for 2.2 and the collector stopped it for 1.1. A version is five objects, which survived until their slice was stored.
- **Large writes** stopped at 190 to 240 MB/s, with the reader nearly idle. A link takes three requests in a row, so 50 MB a link allows at most 330 MB/s. A slice also made and uploaded its runs in turn.

The two builds ran in turn, twice each, with the same agent and store, but on a machine at a load of 150 to 275. So each change is shown by the counter that it moves. `verify` passed after every run.

| Change | Its counter, for 1.5 million small or 6,000 large inserts | Before | After |
|---|---|---|---|
| Small versions are packed into pages | The collector's core-s, in a new agent; in a warm one | 1.2 to 1.7; 0.7 to 1.0 | 0.7; 0.4 |
| An entry's names are decoded once, and a batch looks up its collection and its summary once | The reader's core-s, likewise. The later figures include [a new check](regular-runs.md#a-flood-of-updates) | 2.2 to 2.4; 1.6 to 1.7 | 1.8 to 1.9; 1.1 to 1.3 |
| Up to three slices share a link, and a backlog reserves more slots | Links for the large inserts | 13 to 14 | 8 to 10 |
| A large version is let go once it is in a run, and the next run is made during an upload | The agent's peak memory, GB | 1.3 to 2.1 | 1.0 to 1.2 |

| Thousands of writes a second | MongoDB wrote | A bare cursor | Before | After |
|---|---|---|---|---|
| Batches of 100 B, new agent | 109 to 163 | 1,110 to 1,860 | 380, 498 | 480, 405 |
| The same, warm | 118 to 158 | 1,140 to 2,250 | 395, 368 | 555, 595 |
| 100 KB | 1.1 to 2.7 | 1.7 to 4.6 | 1.0 to 2.0 | 1.6 to 2.5 |

Large writes now run at 0.7 to 1.0 of the bare cursor, where they ran at 0.3 to 0.9. A busy machine slows the writers and the cursor more than it does a store's delay, so this does not show that the aim is met on a quiet one.
There the writers reached 493,000 to 664,000 small inserts a second. A warm reader and its collector now need 1.5 to 1.8 core-s for 1.5 million, which allows about 900,000. A new agent needs 2.5, which allows 600,000, as its code is still being compiled.

## Other bursts

Two shards of one member and 300,000 documents, each burst as a backlog, with the same store. One run at a load of about 150, after which `verify` passed. The log's time includes taking its lease again. None of them needed a change.

| Burst | Oplog, MB | MongoDB took, s | The log took, s | The agent's core-s |
|---|---|---|---|---|
| A TTL index expires them all | 27 | 4.7 | 2.9 | 4.1 |
| A range with all of them arrives | 105 | 4.0 | 2.5 | 3.0 |
| A reshard gives this shard 211,000 | 123 | 37.5 | 2.1 | 2.5 |

**An import that outlasts compaction's rest.** Through 3 GB at about 60 MB/s, the restorable second stayed under 2.5 s old. But compaction merged only 47 MB/s, as one thread made each run and then waited for its upload.
Slices that come to more than one piece are now merged on up to three threads. That gave about 70 MB/s, in one run each at a load of 200 to 250. The higher tiers still have one thread, as their hourly merge would otherwise take processors from clients at every load.
So a longer or faster import leaves slices and small layers waiting until it has ended, which costs readers time and loses nothing.

## Options and wrong guesses

| Option | Result |
|---|---|
| Several slices in one link | At first left out, for fear that the release's agents could not read overlapping runs in a link. They put all links' runs into one set, so it changes no format |
| Fewer requests for a link | Not built. Both of its reads are part of the fence |
| Large slices for updates too | The first version did, and left some updates unexamined at a load of 40. Six slices asked the member at once, and ran out of their time. A slice now ends after one round of updates, and two rounds run at once |
| Only cancelling the slices on closing | By reading, a link still on its way could then follow the one that ends the epoch. Closing waits for it |

## On a quiet machine

[Three runs at 36c8f0ac](../docs/performance.md#the-log-in-a-backlog) met the aim each time for `updateMany` and for inserts of 1 KB. Inserts of 100 B and of 100 KB each met it in one run of the three. Large inserts stayed at 226 to 253 MB/s however fast the cursor was.
