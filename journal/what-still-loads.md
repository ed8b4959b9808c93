# What still loads in a restore by files

A collection that is loaded takes hours where it is large. Each remaining reason was judged by whether a large collection can ordinarily meet it.

## Now written

**Capped collections.** A log of hundreds of gigabytes is ordinary, and its load is the slowest of all: one megabyte for each round of replication. Its record ids are its order.

| Option | Verdict |
|---|---|
| Make the record id from the position | A time and an ordinal do not fit 63 bits, and the records would still have to be sorted |
| Sort, and number on one thread | Every index entry would be made on that thread too |
| Give each range of the merge its own stretch of ids | A backup shares out its work by record id, and wants few gaps |
| **Merge twice: count each range, then write all at once** | It reads the spill once more |

The log's fill now gives each document its source's position, in the form that compaction already wrote. Such a fill always has `filledWithout`, so a release that would lose the order refuses the time.
Positions are times, so a source whose time is ahead of the target's is loaded. Documents whose eviction was pending are left out as erased ones are. Finding them used to begin with a fold of the whole collection; it now asks the log first.
One under 4 MB still loads, in a few round trips.

**Clustered collections with text ids under a collation.** The server says what each id becomes, and the records go through the sort, which takes disk for all of them. So the first id decides whether to sort.

**Far times beside one that a starting server notices,** which is any from 1902 to 1969, from 2038 to 2106, and half of those beyond.

## Still loaded

| Reason | Why it is left |
|---|---|
| A collated clustered collection whose first id has no text, while a later one has | It needs two rare options, and ids of mixed types |
| A series whose far times all look usual in their ids | It can be large, and one wrong clock is enough. But MongoDB itself misses those measurements after any restart. Only a logged insert teaches it. A bucket that is inserted and deleted again could be left behind by a stale holder; holding real ones back needs the members to agree on them, and a hole in the watch on staging. Neither was built |
| Over 200,000 erased documents on one shard | They must all have existed at the restored time, and have been typed since as arguments of `forget`. The arm lists them in one oplog entry |
| Storage options other than a compressor | They are WiredTiger's own settings, each of which would need its own comparison of files |

`WrittenKindsIT` restores each kind on three releases, and then a later time from the fill. `FileBuildTest` checks the order across an interruption.
