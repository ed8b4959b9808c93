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

## What stands in the way

The aim is to keep up with the writers, or to be within twice the bare cursor. `updateMany` does, and batches of 1 KB are at 1.9 to 2.3 times the cursor. The other two miss.

- **Small writes** reach two thirds of the writers' rate. Of 4.7 s, the reader computes for 2.2 and the collector stops it for 1.1. A version is four objects, which survive until their slice is stored.
- **Large writes** stop at 190 to 240 MB/s, with the reader nearly idle. A link takes three requests in a row, so by arithmetic 50 MB a link allows at most 330 MB/s.

## Options and wrong guesses

| Option | Result |
|---|---|
| Several slices in one link | Not built. It would lift the second bound, but a link's runs have never overlapped, and the release's agents must read them. Larger slices change no format |
| Large slices for updates too | The first version did, and left some updates unexamined at a load of 40. Six slices asked the member at once, and ran out of their time. A slice now ends after one round of updates, and two rounds run at once |
| Only cancelling the slices on closing | By reading, a link still on its way could then follow the one that ends the epoch. Closing waits for it |
