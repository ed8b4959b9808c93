# What a collection costs a restore

## The problem

A restore by files of thousands of small collections took 22 to 45 ms for each. The goal was 8 ms with 20,000, as a server needs only about 4 to start on tables that exist. **The goal is missed.**

All figures are single runs of MongoDB 8.0 with one member, on 32 shared cores at a load average of 200 to 300. So trust the counts, then the processor time, and the wall time least.
A process there may open 20,000 files, which allows a shard 3,900 collections of five tables. So 20,000 were not run.

## Where it went

These are 2,000 collections with four indexes and 79 MB in all, on a filesystem in memory. The shard wrote 142 and loaded 1,858 tiny ones. The servers' own counters gave the commands.

| | Before | Batches, beside the build | Also renames together |
|---|---|---|---|
| Commands to the shard, for each collection | 24.2 | 10.8 | 11.1 |
| Commands to the config group | 8.3 | 6.3 | 3.0 |
| The agents' waits for a majority on the shard | 4.9 | 2.2 | 1.2 |
| The shard server's core-ms | 42 | 32 | 34 |
| The config server's | 7 | 4 | 3 |
| The agents', without the compiler | 53 and 65 | 49 | 40 |
| Wall ms, with the fixed costs | 32 and 33 | 31 | 60, at a load average of 290, and the server was stopped twice |

The renames themselves took 2.9 s before the last change, and 1.5 s after it. These are the changes, each with what it removes:

| Change | Removes, for each collection |
|---|---|
| A thread takes up to 16 small collections, which share their waits for a majority, their looks for an election and their commit quorum | 3.4 `hello`, 1.7 no-ops, 0.9 `replSetGetConfig`, and the wait in `createIndexes` |
| A read-back that fits one batch waits for prepared transactions by itself | One `find` |
| An unsharded collection whose indexes came first has no stand-in to drop | One `listIndexes` |
| Tiny collections are loaded before the restart | A server that has restarted first asks the config group about each collection: an `aggregate` there, and five commands and a wait of its own |
| Each database's home is looked up once | One `find` on the config group |
| [Unsharded renames](renames-together.md#result) share their questions and their wait | Four `find` on the config group, and a wait |

Loading before the restart has a price: the stop, swap and start took 8.8 s in place of 5.0, as they now meet every index. It was chosen because a real shard builds for minutes, and the load then costs no time at all.

## Why batching cannot reach the goal

My guess was that commands were the cost. Halving them hardly changed the wall time. With no Cutline at all, the server took 9.8 ms to create one collection's five tables in memory, and 31 ms on this machine's disk.
It creates one table at a time and syncs each, however many clients ask. A start then took 1.7 to 2.5 core-ms, and the first use 1.9.

The agents' profile is flat. The driver's commands are 40% of it, and the store's client 18%: each tiny collection is one request, which fetches a whole block. So the restore fetched 91 MB of the 41 that were stored.
Reading a batch in the store's order, with one request, was not built.

## Writing the catalog

[An experiment](../experiments/catalog-in-the-swap) gave a stopped server 2,000 such collections by writing their files, the catalog and WiredTiger's metadata. The server started, counted them all, and found 50 of 50 valid.

| On disk, in one run | ms for each collection |
|---|---|
| Writing and syncing five files, and the catalog | 2.4 |
| The server's start | 3.4 |
| The first read | 3.9 |
| For comparison: the server creates and fills one | 55 |

So this is the way to the goal, and the only one found. It is not in the product, as too much rests on the server creating staging:

- The log learns of a collection and its indexes from the oplog. It would need them from the arm, as it gets the documents.
- A member without the files would lack the collections themselves. Giving the files up, and the checks before a swap, both go by their names and UUIDs.
- The server marks multikey indexes from the witnesses, and completes each index's definition. Cutline would have to write both for every version of the catalog.
- A sharded collection is still created by `shardCollection`.

The experiment's own three steps add up to 9.7 ms, and 7.3 of those are the server's start and its first read. So even this way would miss 8 ms on that disk.
What bounds the present way is the measurement above with no Cutline: 9.8 ms for the server to create five tables in memory, one at a time.
[Loading all of a crowd](fetching-small-collections.md) spares the 100 swapped tables, and the whole restart where a shard has only tiny collections. Its gain in time was not measured on a quiet machine.

## One plan of routes

Six places decided whether a collection is written or loaded, and the result knew of two, so [it was wrong](bugs/loaded-collections-called-written.md).
Now `RoutePlanner` makes one `RoutePlan` for each group, with a reason for each load, and it is fixed in a row before the builds. So a successor no longer sizes the collections again and chooses otherwise.
The review's refusals amend it, and so does giving up. The leader's choice by definitions still lies apart, in `FilesTerms`, as does the build's own verdict, which reaches the plan through the review.
