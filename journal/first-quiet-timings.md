# What the first quiet timings found

Until these, every time came from a busy shared machine. These were single runs on an idle one; the [earlier figures](earlier-figures.md) have the repeated ones.

## One worker copied alone

The 2 GB backup took 11.6 s against mongodump's 14.8 s, with only five cores busy. Three guesses came first:

| Guess | Test | Result |
|---|---|---|
| The machine was short of cores | An idle machine | No faster than the busy one |
| The store waits for its disk | `dd` with syncs | 345 MB/s, so about 2.6 s of it at most |
| The log was still taking in the seeding | Start the log after the seeding | 11.67 s against 11.64 s |

Thread dumps four times a second, in a 1 GB backup on the busy machine, showed six workers for about a quarter of the copy and then one.
The ranges were cut at a `$sample` of ids, and were very uneven, probably because appends leave the storage tree lopsided. They are now cut
at evenly spaced record ids: 6.4 s, for the same processor time.

`splitVector` would be exact, but reads the whole index; splitting a range while it is copied would suit any skew, but changes the saved
progress. Neither was built. Clustered and collated collections still use `$sample`, and large gaps in record ids can still make ranges uneven.

## The agent's memory

With a 320 MB heap a load peaked at 511 MB, of 512 allowed. Native memory tracking showed no leak: beside the heap are 62 MB of start-up
cache, 25 MB of compiled code, 30 MB of allocations and the JVM itself. With 288 MB the peak was 486 MB. That load was also slower, 26.9 s
against 22.2 s, and cost the agents 58 core-seconds per GB against 35. The runs were on different machines, and the slower one's agents
had not been warmed by earlier restores, so the heap's share in this is unknown.
