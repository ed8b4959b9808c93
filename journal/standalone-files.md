# Building files in a standalone, against the load

## Problem

A load costs MongoDB about 185 core-seconds per GB, the same as mongorestore, so no client can reach twice its speed
([load-speed](load-speed.md)). Without replication a member writes no oplog. The rule was to ship that design if it gained 1.5x and
survived the fault tests.

## Options

[`experiments/standalone-files`](../experiments/standalone-files) restores 2 GB and 500,000 writes to two shards of three, from the real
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

## The member that misses the restore

It would rejoin as a healthy secondary with the old data. So a finished build leaves a stamp in the member's folder, and a member without
it is wiped before it starts. With 20 MB, the `missed` way ended with all members equal. The guard holds only if nothing else starts `mongod`.

## Choice

The load stays. The gain is at the threshold, in one run, before paying for what shipping needs:

- An agent that stops and starts `mongod`, owns its folder, and keeps the service manager from starting an unstamped member.
- A fence for files. A collection's UUID stops a stale holder's inserts, but not its file operations.
- A second folder to build in. Here the shard is down throughout and its old data goes first, so a failed restore leaves nothing.
- A new full backup afterwards, as the log never sees these documents.
- Fault tests of all that. None was run.
