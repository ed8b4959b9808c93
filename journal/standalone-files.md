# Building files in a standalone, against the load

## Problem

A load costs MongoDB about 170 core-seconds per GB, the same as mongorestore, so no client can reach twice its speed
([load-speed](load-speed.md)). Without replication a member writes no oplog. The rule was to ship that design if it gained 1.5x with
members on separate machines, and survived the fault tests. **It survived them, and gained 1.0x to 1.1x.** The load stays.

## A prototype

The sources in [`experiments/standalone-files`](../experiments/standalone-files) restore 2 GB and 500,000 writes to two shards of three, from the real
fold. **Separate machines were not used.** On a 32-core machine that ran nothing else, each shard member and its agent or builder were
pinned to four cores of their own; all shared one disk. One run each. The judge accepted every result, and `dbHash` agreed on all members.

| Way | Seconds | Gain | Stop, build, start |
|---|---|---|---|
| The load | 30.0 | | |
| Every member builds its own files, and reads them back | 20.5 | 1.46x | 0.4, 18.0, 2.0 |
| The same with no log | 19.6 | | 0.4, 16.5, 2.2 |
| Files built ahead, then 159,000 changed documents rewritten | 18.1 | 1.66x | 0.4, 13.3, 2.4 |
| One member builds, two get a copy | not timed | | |

The copy was right at 20 MB, but the 2 GB run reached its time limit before reporting it. It adds a copy to the same build, so it should
save processor time rather than wall time. Phases are the first shard's, and the total is the slower one's.

The comparison leans both ways. The file ways keep the live collections' ranges and skip staging, the switch and the log, and the
catch-up reads nothing back. But their builders are new JVMs with no start-up cache, and three members fold the same data.

I expected files built ahead to win by far more. They did not; the likely cause, not profiled, is that scattered rewrites touch most pages
of the collection and its indexes. Their gain should grow with the data, but that is also the case that [rewind](../docs/rewind.md)
serves, with no second copy on every member.

## The whole method

The prototype sat at the threshold, so I built it as `--method files` (`method-files.patch`) to measure it properly. It is the load's own
staging, fill, read-back and switch, with each member's agent running the fill against its member as a standalone. That settled most of what
the prototype had left open: live data stays until the switch, a stale agent can only touch staging, and progress sits in the member's own
journal. The operator gives two commands that stop and start `mongod`. The shards are down meanwhile, and the log ends its epoch at the switch.

Seconds, in the order run, the two methods taking turns. Every result was equal to a snapshot, byte for byte. "Separate" is one shard with a
virtual machine for each member, and one more for the store, router and config group. Their network is tunnels that use their cores, and one
4-core member took twice the processor time of another for the same build.

| Machines | Data, and writes in the log | Load | Files | Gain, by medians | mongorestore |
|---|---|---|---|---|---|
| Separate, 4 cores, the load's worker beside a secondary | 1 GB, 226,000 | 35.9, 45.7, 40.6 | 25.1, 27.9, 34.4 | 1.45x | 19.9, 26.5, 20.8 |
| The same | 3 GB, 500,000 | 118, 112, 112 | 71.6, 64.6, 50.3 | 1.73x | 69.7, 71.8, 84.2 |
| Separate, 4 cores, the worker beside the primary | 1 GB, 184,000 | 24.8, 28.2, 35.0 | 29.4, 26.4, 24.4 | **1.06x** | |
| Separate, 8 cores, the same | 3 GB, 511,000 | 78.9, 70.3 | 75.2, 63.6, 79.3 | **0.99x** | 65.4, 81.3, 81.8 |
| One of 32 cores, one disk, two shards | 2 GB, 500,000 | 25.3, 24.7, 24.1 | 25.2, 25.7, 22.2 | 0.98x | |
| One of 32 cores, files in memory, one shard | 2 GB, 50,000 | 32.0, 29.2, 27.4 | 26.8, 29.0, 26.3 | 1.09x | |

The first two rows would have shipped it. But much of that gain was a fault of the load's, which sent every document across the network
twice more than it had to. Once that was mended the gain was gone.

Why it is so small:

- **Every member folds and verifies for itself.** A 1 GB build took about 25 core-seconds in `mongod` and 11 in the agent. A load takes 46 and
  14 on the primary. I had counted only the server's share.
- **It waits for the slowest member**, where a load waits for a majority. On 4 cores the three builds took 10, 15 and 21 s.
- **It reads the backup three times.** The 4-core store server gave at most 190 MB/s through its tunnel, which alone is 7 s for each GB. A faster
  store would favour files in the separate rows; the last row, with no network, says not by much.
- **A clean shutdown writes everything out**, and a load leaves that to later checkpoints. Six members on one 380 MB/s disk need about 17 s for it.
- **Stopping, starting and electing** add about 3.5 s.

I expected 2x from the last row, with its many cores and no disk. I did not profile why it gave 1.09x. In another profile a standalone's
inserts spent about an eighth of their time yielding, as six batches append to one page.

Not tried: letting a majority suffice while the last member builds on, folding one collection on several threads, and turning the standalone's
journal off. The last needs a parameter meant for MongoDB's own tests, and I feared for the oplog after a crash.

## The member that misses the restore

It would rejoin as a healthy secondary, rename its empty staging into place, and acknowledge writes. An old disk can bring that about long afterwards.

| Guard | Verdict |
|---|---|
| A stamp in the folder, and a wipe before starting without it | The prototype's. It holds only if nothing else starts `mongod` |
| Truncate the oplog, so that the member is too stale | Not built: a member that is still building needs the same entries |
| A new replica set id on built members | Not built: cancelling would need every member restarted again |
| Two documents with one key. A member changes one when it has built, and the group then builds a unique index | **Built.** On 7.0.34, 8.0.23 and 8.3.7 an unbuilt member exits at that entry at every start |

The method passed its own fault tests, every kind of collection on three versions, and a cluster with logins. The outside checker found no
wrong data on any member after it, with old and empty disks.

## What stayed

The count through a router now names the shard key's index. It had read every document, which showed as 1.8 s a GB when nothing ran beside it.
