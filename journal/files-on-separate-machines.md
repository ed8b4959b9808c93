# The restore by files on separate machines

## The problem
The route had only run with every member on one machine, where no packet is lost, every process that dies closes its sockets, and the store is as near as the disk.

## What broke

**A start command that detaches.** The first restore of 1 GB took 39 s, of which 20 were two waits of 10 s. A stopping `mongod` holds its port for about 0.3 s after it has let go
of its folder, so the next one exited. That had been met on one machine, and was answered by repeating a start that ends with status 48. But `mongod --fork` under a wrapper, `systemctl`
and our own `scripts/fleet` all hide that status. The agent now waits until it can bind the port itself, which needs nothing from the command. The same restore then took 22 and 25 s, with power losses in it.

**A router that waits for a machine that has lost power.** A primary lost power while it was answering `shardCollection`. The command had finished, and the group had a new primary within seconds.
The restore stood for five minutes all the same, 321 s in all: nothing resets the router's connection, and it finds out only by TCP keep-alive. We watched the process that we had asked, and the router was healthy.

| Option | Verdict |
|---|---|
| A time limit on a router's commands | A count or a rename has no bound, so a limit either is useless or repeats the command for ever |
| Note every group's election before each command | 49 round trips for every command, to serve a rare case |
| **After each 10 s of waiting, ask each primary when it was elected** | Chosen. It costs nothing until a command is slow, and needs no earlier reading |

A router's commands were already safe to repeat. That exact moment was not hit again, so the cure has been run, but not seen to fire.

**Power loss itself did no harm.** Four restores of 1 GB ran while one member after another lost power, about every 15 s. All were done, and three were equal to the snapshot; the
fourth's comparison was itself cut by a power loss. At the end all three members had one `dbHash`, and passed a full `validate`. The moments were random, and nothing shows that one fell inside a swap.

## Speed
7.9 GB with two secondary indexes on one shard of three 8-core machines; 3.6 GB in the store, and 190,000 logged writes. Disks wrote 1.2 to 2.4 GB/s. Three members at once got 124 MB/s each from the store's machine.

| One run each | s |
|---|---|
| mongorestore, 10 workers, into the emptied cluster | 192 |
| Load, in place | 192 |
| Files, in place | 65.7 |
| Files, into the emptied cluster | 52.7 |
| The same, sharing the download | 66.9 |

The link alone needs 29 s, so 52.7 is 1.8 times the limit, where the goal was 1.3. In each run the first 10 s built under 1 GB, and the builds then ran at 180 to 400 MB/s. Restarting took 3 s a member,
and the switch 2 to 3. The slow start is the largest loss, and was [too many requests at once](recovery-time.md). Each run but the first also came a few minutes after the one before, whose new base may still have been being written.

I expected sharing to win here, as it does behind a capped link on one machine ([shared-download.md](shared-download.md)). Two members did finish in 35 s, against 39 to 45. The third fell behind, lost its peers when they
finished and closed their ports, and took 60 s. A restore waits for its slowest member, so sharing stays off by default.

The check of free disk asked for 12.9 GB where about 5 were used, and refused one run that would have fitted. To save time it sampled only collections above 8 GB, and took the others to be
incompressible. It now samples those too before it refuses.

## Beside it, one machine
On 32 idle cores with the 2 GB reference job, three runs each in turn: files 11.9, 12.5 and 11.9 s; mongorestore 22.7, 23.0 and 24.5; the previous release's load 27.7, 21.5 and 22.1. That is 1.9 times
mongorestore, where the goal was 4. Six cold builds share the machine, and Cutline used about 30 core-s/GB for each copy, three times a warm build's. In the same runs a full backup went from 5.6 to 6.7 s by the
medians, and the ranges do not overlap. It has gained checks and a new reader since, and the loss was not divided among them.
