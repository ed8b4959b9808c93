# A small restore among 20,000 collections

**Problem.** With ten damaged documents among 2,000 databases of ten collections, a rewind took 29 to 41 s, 10 to 14 of them with writes blocked. One tenant alone took 16 s, and `verify` 211 s.

Each row is one run on three one-member shards, on a machine with a load average of 50 to 75 on 32 cores. Trust the processor time.

| After | One tenant | Everything | `verify` |
|---|---|---|---|
| One `$listCatalog` in place of 2,000 `listCollections`, 13 times; agents that had not restored yet | 13.7 s; 33 core-s in agents | 20.6 s, under 11 blocked; 42 core-s | |
| A round describes only the restore's databases, and once; equal catalog entries are seen by their bytes; agents just restarted | 15.2 s; 31 core-s | 26.3 s, under 10 blocked; 44 core-s | |
| The same agents' next rewinds | 8.0 s; 12 core-s | 18.3 s, under 8 blocked; 27 core-s | |
| Small collections are compared 16 at a time, and start no threads of their own | | | 25.6 s; 52 core-s, from 192 |

So the second row's gain is not shown: with cold agents it is lost among the compiler's work. The first row was not run warm.

**`$listCatalog` is not `listCollections`.** A router lists what a database's primary shard has, so only that shard's entries count, and a database whose record changed during the listing is asked for again by itself.
So is one with a view or a time series, whose options come in another form, and one that the listing lacks. Below 64 databases nothing changed, as the listing costs every collection of every shard.

Then [the log came to say when its metadata last changed](before-the-data-work.md), which is the proof that a round needs to keep the last one's description.
One run each, with agents just restarted, a stack sampler in every process and a load average of 100 to 110.

| After | One tenant | Everything |
|---|---|---|
| A round keeps the last one's description. A shard compares its live catalog again only after a change or an election | 13.9 s; 36 core-s | 21.3 s, under 6 blocked; 36 core-s |
| The leader alone checks, keeps what it read, and sums up only the chosen databases. One query finds the missing databases, and not 2,000. The frozen plan has 5 rows, and not 40 | 7.9 s; 24 core-s | 16.2 s, under 5 blocked; 36 core-s |

**What is left** of one tenant's time is 2.3 s for the command to start and give its order, and 1.5 s in which a cold leader decodes every catalog.
The block is spread thin. About eight listings of the live catalog take 0.1 s each, and the rewrite and its proof 0.9 s.

## Timings

`RecentMistakeBenchmark 1000 1 tenants=2000` with `-Dshards=3`: agents that had not restored yet, and one run each. The goals were 6 s for one tenant and 3 s blocked, and both are missed.

| Collections | Machine | One tenant | Everything | `verify` |
|---|---|---|---|---|
| 2,000 | Shared, at a load average of 140 | 9.5 s | 12.4 s, under 5 blocked | 7.4 s |
| 20,000 | That of [the rewind's timings](rewind-from-snapshot.md#timings) | 10.5 s | 16.7 s, under 7 blocked | The run's time was up |

The earlier code was not run on that machine, so these do not say how much was gained.

At commit 5cdd406b, on such a machine, one tenant among 20,000 took 3.8 s. That run reached its limit of 285 s before it gave a time for everything.
Among 2,000 it took 5.6 s, and everything 9.5 with under 6 blocked, while the three other runs were making their data. So single runs there differ by more than size does.

**Nothing hangs.** One run at 0e744ae5 had no limit, on 32 shared cores at a load average of 60 to 120. It took 605 s. MongoDB took 398 s to create the 20,000 collections, and the judge 18 to 41 s for each of its four readings.
One tenant took 8.2 s, everything 14.9 with under 5 blocked, and `verify` 33.7. The judge found both results equal.

At ea76ddc4 the run with 20,000 ended, after six minutes in all, and both rewinds matched. [Its figures](earlier-figures.md#a-recent-mistake) meet the goals for one tenant and `verify`.
A rewind of everything reports under 6 s blocked, so the goal of 3 is still missed.
