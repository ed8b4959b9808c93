# What many small collections fetch

## The problem

A restore of 1,000 tenants' collections fetched 40 MB of the 17 that were stored, and one of 100 sharded ones 7 of 2. The goal was 1.2 times.
The benchmark's store noted each request. Of the tenants' 1,045, only 94 were repeats of another, so the cache of small reads could not help: the requests overlapped without being equal.

| Cause | Fix |
|---|---|
| A collection shares its first and last block with its neighbours, and each fetched them again. A base's blocks hold 120 KB, which is many collections | `RunFetcher` keeps the blocks at the ends of a short read, and asks only for what it lacks |
| Threads that load neighbours asked for one block at the same time | The second waits a moment for the first |
| A load went by name, and the store goes by UUID. Past the size of the cache, a kept block would be gone before its neighbour's turn | The load goes by UUID. Its saved progress says so, as a successor must number them alike |
| The first 100 tiny collections were written. They lie between the others, so the build read through nearly all the store, and the load read it again | Of a crowd, none is written. A shard that has no others is then not restarted at all |
| The sample of a written collection under 2 MB fetched all of it ahead | It asks only for as much as it will use |

A larger cache was not tried, as it helps only until the store is larger again. Nor was one stream for all tiny collections: 16 threads fill them, and each must be able to go on from a saved position.

## Result

These are single runs of `bench-restore --shapes`, with one member a shard. The changes were not measured one by one, except that the wait gained 2%.

| Shape | Before, MB | After | Stored |
|---|---|---|---|
| 1,000 tenants | 39.6 | 19.7 | 16.8 |
| 500 sharded collections | | 12.1 | 10.2 |

Of those 12.1 MB, the documents' blocks were 10.1. The rest were the runs' indexes, which the command, the leader and each group's holder read for themselves.
Up to 100 tiny collections are still written, and their sample fetches them a second time. That is at most 100 blocks or so for a shard, however large it is.
