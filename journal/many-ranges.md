# A collection with 300,000 ranges

## The problem
With one small document in each of 300,000 ranges, a load ran the leader out of memory. Given 2 GB, it sent a `shardCollection` that never ended: the
server puts all the first chunks in one insert, which passed 16 MB at about 83,000 ranges, and retried it for ever. A rewind of 100 documents among 50,000
ranges was unfinished after 80 s, with writes blocked. Comparing two of Guava's range sets is quadratic, and the rewind did it for each collection in each round.

## Keeping the table
Each chunk was an object with two documents, and each use built its own tree beside it. `ChunkTable` is three arrays: the bounds as bytes, their sort keys, and
the shards. It is read once from the raw documents, finds an owner by binary search, and compares two layouts in one pass over both. That pass gives the pairs
of shards between which anything moved, which was all that the rewind's three uses of range sets wanted. Under the write block, the live table is not
read at all unless its newest `lastmod` differs from the stored one.

## Laying out staging

| Option | Verdict |
|---|---|
| Refuse above a safe size | The cluster that this is for has that size |
| Coarser ranges, with documents routed to them | Each shard would read every other shard's history, and the balancer would then move it all back |
| `split` and `moveRange` for the ranges beyond the limit | A migration takes about a tenth of a second even when it is empty: hours. Not built |
| `applyOps` behind the command fence | Not atomic, so a shard could read a table with a hole. Not built |
| **One range for each shard by zones, and the rest written into `config.chunks` in transactions** | Chosen |

`shardCollection` still creates the collection on every shard that will own a part. Each step then replaces one chunk by up to 2 MB of pieces and a remainder,
with a higher major version, so the table is whole at every moment. The step begins by deleting that chunk by its id and version, which is its fence: a late
copy finds nothing and aborts. A successor finds out which steps are done by reading one chunk for each.
Collections of up to about 9,000 ranges are laid out by the server alone, as before.

## Result
On one 4-core machine, once each: the rewind among 50,000 ranges takes 7.2 s, and among 300,000 16 s. A load takes 18 and 73 s, and files 25 and 135 s. All were exact, with the same ranges, clean
metadata, and a migration afterwards. The same passes on 7.0 and 8.3 with 12,000. Why files take a minute longer than a load at that size was not looked into.
My first full-size run spent ten minutes in its own set-up: a router is very slow at an ordered insert that alternates between shards.

## The rename, under the write block
Replacing a live collection of 300,000 ranges blocked writes for 50 to 59 s. The servers' logs showed where, here for 100,000 ranges on a busy machine, one run each:

| Inside `renameCollection` | Before, s | Now |
|---|---|---|
| Each shard stores its own copy of staging's ranges, one at a time | 8.7 | Before the block |
| The config server reads the live collection's ranges | 1.1 | The same |
| It deletes them | 6.2 | Not waited for |
| The primary shard reads the new ranges, for its reply | 1.0 | Not waited for |
| **The switch waits** | **17.3** | **2.7** |

With 300,000 ranges, a restore by files then blocked writes for under 11 s, at a load average of about 170. The `collMod` took 30 s, and the rename held the switch for 7.8.

- Staging used to end with `setAllowMigrations`, in the belief that it makes the shards read the table. It does not. An empty `collMod` does, and waits for their copies. By files, that time passes beside the builds.
- The last two steps come after the server has let clients in again. `RenameWait` reads the coordinator's phase, and goes on from `unblockCRUD`.
  The new entry in `config.collections` would be too early a sign: a coordinator that repeats that phase would write it again, over the balancer's settings that the restore puts back next.
- The price is that the command can end while the server still deletes. Other DDL on that collection waits, and so does the next restore. Each router and shard still reads the new ranges at its first query.

Merging the live collection's ranges beforehand was rejected, as a restore that is cancelled must have changed nothing.

## Dating a drop
This came up beside it. `history` took a drop's time from the shard's catalog, while a restore counts it from the coordinator's point of no return, some
oplog entries earlier. So the time just before `history`'s "deleted" had no collection. `history` now also looks at each step of a coordinator that names the collection or its database.

## Where 100,000 ranges spent a restore by files
Into an empty cluster of two one-member shards, such a restore took 33 to 45 s, and 69 s in an earlier run. These are single runs at a load average of 200 to 300. A recording of the leader's waits gave, for the run of 45 s:

| Seconds | Step | Now |
|---|---|---|
| 4 | The command starts and checks | The same |
| 7 | The config server inserts the ranges, 10,000 in a transaction | Beside the groups' builds and restarts. Only a load of that collection waits for them |
| About 5 | The leader makes each bound's hash a long, and does so again at every use of the list. That was a third of its processor time | Only for a bound that is not one already |
| 6 | Each shard stores its copy of the ranges | It begins after each transaction, and is waited for once the groups are ready |
| 7 | The groups define their indexes, restart and arm. They had waited for all of the above | They no longer wait |
| 2 | The ranges are compared with the plan | Beside the wait for the shards' copies |
| 1 | The rename | The same |

The first restart came after 16 s in place of 23 to 31, and the restore took 32 s. The agents used 33 core-seconds in place of 39 and 47. The changes were not timed one by one.
The shards' servers used 27 core-seconds in place of 17 and 18, as with so little data the restart cuts their copy short, and they store it again. A real shard builds for minutes, so there all of this passes before its restart.

What is left is the server's own work, of about 70 µs a range on the config server and 60 on each shard. So 300,000 ranges compute to about 40 s beside the builds.
The transactions are not sent side by side: a shard reads only the ranges that are newer than the newest it has, so one that committed late would be missed.

## 300,000 ranges with three members
`bench-restore --shapes=ranges --size 3GB --members 3` ran once, at a load average of 110 to 220. The result matched its source. It took 124 s against a forecast of 65, and blocked writes for under 5 s.

| Until, s | Step |
|---|---|
| 25 | The command's and the leader's checks |
| 58 | The groups build, restart and finish |
| 114 | Only the leader is at work. It writes the ranges, waits for the shards' copies and compares them; these were not timed apart |
| 118 | The switch and the tidying |

The restore fetched 185 MB of the 32 that were stored. The requests were not traced. The likely cause is that the command, each holder and each of six builds reads the whole routing table for itself.
Neither was changed.

## The same on an idle machine
It took 48 to 51 s in four runs, against the same forecast. So most of the 124 s were the other work on that machine.

| Until, s after the order | Step |
|---|---|
| 6 to 7 | The leader and the holders read the ranges and check |
| 8 to 9 | Staging exists, and the builds start |
| 16 to 19 | The groups have built, restarted and finished |
| 44 to 47 | The leader writes the ranges, and waits for the shards' copies |
| 45 to 48 | The switch and the tidying |

My guess was that the leader's own code filled those 28 s. On a busy machine, a profile gave it 2.7 core-s for writing all 34 transactions and 1.1 for the comparison.
The config server's log gave each of their inserts 0.5 to 0.7 core-s, on one thread, which is 17 to 23 s in all. Each transaction then waits for a majority, and the last of the shards' copies took 4 s more.

| Option | Verdict |
|---|---|
| Encode the next transaction while the server inserts | It could save those 2.7 core-s at most. Not built |
| Cut the table into 34 coarse ranges first, insert side by side, and commit in order | The shards' own copies, of 60 µs a range, would then bound it at 18 s. Not built, as all of this passes beside the builds of a real shard, which take minutes |

A trace of the store's requests showed the 185 MB. The config group's 6 MB were read 16 times, which made half of it: by the command, by three holders, and twice by each of six builds.
A build read them ahead of its request, but only reads under 64 KB were remembered. It now keeps the decoded tables if that reading has ended in time.
With one member on a busy machine, that took the readings from eight to six, and the bytes from 75 MB to 64, in one run each. With three on the idle one, 153 to 179 MB were still fetched; those runs were not traced, and no gain in time is shown.
The other half was the documents. They made only two stretches on a shard, and most members repeated one as a check, so sharing saved little.
