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

**What is left** is spread thin. In a warm rewind of everything the leader spends about 5 s in Java, 2 s collecting garbage and 2 s compiling. The largest part, a fifth, is decoding and describing the catalogs in each round.
Carrying a description to the next round needs proof that no catalog and no routing table changed between. That was not built.

## Timings

`RecentMistakeBenchmark 1000 1 tenants=2000` with `-Dshards=3`: agents that had not restored yet, and one run each. The goals were 6 s for one tenant and 3 s blocked, and both are missed.

| Collections | Machine | One tenant | Everything | `verify` |
|---|---|---|---|---|
| 2,000 | Shared, at a load average of 140 | 9.5 s | 12.4 s, under 5 blocked | 7.4 s |
| 20,000 | That of [the rewind's timings](rewind-from-snapshot.md#timings) | 10.5 s | 16.7 s, under 7 blocked | The run's time was up |

The earlier code was not run on that machine, so these do not say how much was gained.
