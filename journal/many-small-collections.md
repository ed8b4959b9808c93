# What a restore by files costs apart from its bytes

The goals were that files are no slower than a load with 2,000 collections or 300,000 ranges, and three times as fast as mongorestore on the 2 GB reference job.
To see where the time goes, a listener in the driver noted every command of the agents and of the command line, with its times and its caller.
Unless it says otherwise, a figure is one run with one member a shard, on a busy machine where like steps differed by half. So compare only within a pair.

## 2,000 collections of a few documents

Files took 86 s and a load 39.

| Step | Files, s | Load, s |
|---|---|---|
| The server creates the collections | 19.5 | 16.3 |
| It creates their indexes; a load fills and checks them meanwhile | 8.4 | 15 |
| The sample check | 6.9 | |
| Witnesses, and comparing definitions | 6.5 | |
| The server stops, and later starts | 10.5 | |
| The swap | 6.5 | |
| The counts, for which the server opens each new table under its schema lock | 12.4 | |
| Waiting for the log | 4.5 | |
| The switch | 4.3 | 2.9 |

| Change | Gain |
|---|---|
| Check the samples while the server creates the indexes | 15.4 s for the two became 9.6 |
| Sync the files, and compare the witnesses' entries, side by side | The swap fell from 6.5 s to about 3.6 |
| Of a shard's collections under 256 KB, write 100 and load the others | Files took 1.4 times a load's time, 89 s against 65, in place of 2.2 times. From the stop to the verdict, which members pay in turn, 23 s became 7.8 |

The group's holder chooses, as it sizes its collections anyway. The leader would have had to read indexes of every shard's runs. So the plan does not show the choice, and the load comes after the restarts.
A size counts every block that may hold the collection, so under many layers a tiny one can look larger, and is written.

**The goal is missed, and cannot be met with data this small:** a restart takes time for each table, however it was filled, and a load has none.
A later pair, at a load average of about 150, took 171 s and 136. Of the 35 s between them, 21 were one server's stop, swap and start.
Counting with `dataSize`, which opens no index, was not tried: that the server can open each table is part of the check.

## 300,000 ranges

Files took 101 s and a load 98. Both spent 23 s writing `config.chunks`, and 50 to 59 s in the server's `renameCollection`, with writes blocked: the live collection had as many ranges.
Its log shows changes of `allowMigrations` that took 19 to 27 s each, and 16 s to delete the old chunks. Most of that is now [outside the block](many-ranges.md#the-rename-under-the-write-block).

Files then took 10.6 s to compare the ranges with the plan, of which the server's part was 0.9. The rest was decoding them all and keeping them. They are now compared as they arrive.

## The reference job

On an idle machine of 32 cores, with all six members building on one disk:

| Seconds | Step |
|---|---|
| 1.1 | The command starts and checks |
| 0.9 | The leader checks, and orders the builds |
| 8.8 | The builds. Majority writes took up to 0.5 s meanwhile, which points at the disk |
| 0.5 | The tripwire |
| 3.4 | The servers stop and start |
| 1.6 | The election, the arm and the log |
| 1.1 | The switch |

Three times mongorestore is about 8.5 s, which the steps without the builds already take. Most of those are the server's, or a JVM's start.
The job was not timed again on an idle machine. A trace on a busy one had 9 s from the first shutdown to the end, of which 3.4 were the servers' restart and election.
With `--from` and a store 20 ms away, the build now [begins after about 2.3 s](build-at-size.md#results). Starting its JVM during the leader's check might save a second more.
That was not built, as its heap and compiler depend on a size that only the request gives.
