# The record of work

How does an operator learn where a restore's time went?

## The problem

The [first run at size](time-at-size.md) needed a sampler on each of 196 machines, and a script, to say that the builds began after 23 s, that the machines were busy, and that holders ended last.
Cutline had only free text in leases and events. It could not have said any of it.

## What is recorded

Each agent keeps one row for each operation: at most 24 spans, each with its kind, start, end, bytes and seconds by cause. [The manual](../docs/explain.md) describes what is made of them.

| Where it could go | Why not, or why |
|---|---|
| In the lease | Members and builds have none |
| In the capped events | A week of hourly backups on 48 shards would push out everything else |
| In the result | The leader would have to gather 147 records while writes are blocked, and a late member works on after it |
| **A row for each host** | Only its agent writes it, and nothing waits for that. Older agents never read the prefix |

In a test cluster the rows had 1.3 KB at the median, and 2.6 KB at most. A unit test holds them under 5 KB.
A row is written every 3 s at first and every 20 s after two minutes. That computes to about 30 writes for each agent in a restore of 300 s, or 15 a second for 147 agents. The members' own reports are up to 73 a second.

## How a share is measured

These were weighed, and only the last was built.

| Option | What speaks against it |
|---|---|
| The host's counters in `/proc/stat` | They cannot tell the store from a peer, and mean nothing on a shared host |
| Timing each call | Reads are sent ahead, so a build that is short of cores still has calls open all the time. A process that is stopped charges its pause to whatever was open |
| Sampling stacks | It would go by class names, and sees no virtual threads |
| **Counting open calls, beside the scheduler's counters** | About fifteen places must say what they await |

A thread of the meter wakes every 20 ms and counts the open calls. Twice a second it reads how long the process's threads ran, and how long they were queued for a core. Then:

1. Time by which the meter woke late is `computing`. That covers a stopped process, a quota and garbage collection.
2. If the running and queued threads would fill the cores, the rest is `computing` too.
3. Otherwise it is divided between those threads and the open calls, by their numbers.
4. Time with neither goes to what the step waits for, such as the server during a restart.

Reads that are sent ahead still count as open calls. So a build with fewer threads than cores, beside a distant store, shows more `store` than holds it up.

On three shards of 27 GB, with a machine of two cores for each member, a restore of 287 s showed 91% of `computing`. The hosts' own counters gave 89%. That is one run.
The meter cost 2% of a core in each process when it looked every 10 ms, so it now looks half as often.

## Who was last

The last host to finish is the wrong answer. The primary restarts last, whoever was slow. So hosts are ranked by their time without their waits for others.

Three first guesses were wrong, and real clusters showed each.

- **The leader came first** in healthy runs, as its polling looked like work and it always ends last. It is now named only if it took half as long again as every worker.
- **A holder that was frozen within half a second had no row**, and its successor was blamed. The first write now comes at once, and a replaced holder counts as being as late as its successor.
- **An agent that was frozen while it waited was drawn as waiting.** A standstill of a second is now a span of its own.

## One thing slowed at a time

Two shards of three members, with 300 MB, on one machine at a load of 30 to 60. Each row is one run. In each, the host that was named is the one that had been slowed.

| Slowed | Operation | Seconds | The last: cause, own time | The next shard member's own time |
|---|---|---|---|---|
| The store, to 6 MB/s | Backup | 52 | `store`, 50 | 48, also `store` |
| One disk, to 5 MB/s | Files | 32 | `disk`, 29 | 11 |
| One agent and its build, running a sixth of the time | Files | 29 | `computing`, 25 | 8 |
| One holder, likewise | Backup | 15 | `computing`, 15 | 2 |
| One `mongod`, running an eighth of the time | Backup | 10 | `server`, 9 | 2 |
| The same | Load | 25 | `server`, 18 | 4 |
| The same | Files | 22 | `server`, 14 | 8 |
| One agent, frozen for 20 s | Files | 31 | `computing`, 25 | 9 |
| One holder, frozen for 20 s | Backup | 13 | `computing`, 12 | 12 for its successor, as `peers` |

With every request to the store held for half a second, a restore by files spent 60% on `others` and only 26% on `store`. That is right: most members idle while the leader and the holders read the catalogs.
