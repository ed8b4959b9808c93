# A restore by files, from the command to the switch

## Problem

A load is bound by MongoDB's write path. Members can take files that their agents have written, but they take them one by one and outside
replication, so for a while they differ. The restore around that had to keep promise 5, share the load's switch, and add little time of its own.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| A leader of its own, or a route | A design review advised a separate leader, as a swap has no renames | A route. Files go into staging collections, so everything from the write block on is the load's. The two share `StagingRoute`, and the leader did not change |
| When the build starts | After staging, from the indexes that the server lists; or at once, from the backup's | At once. Afterwards the two are compared, and an index that differs is dropped and left to the server. The same step takes the indexes that the build or the sample gave up, so there is one fallback and not three |
| A collection that one group cannot write after all | Load it on that group alone; or on all | On all, behind one barrier after the builds. The load's proof of ownership is a count through a router, which cannot be had for one shard's part. The barrier costs little, as the slowest group sets the time anyway |
| A shard whose members may not be restarted | Load that shard; or refuse | Refuse, and `auto` loads. The slowest shard sets the recovery time, so writing the others gains nothing |
| Proof of ownership | Count through a router; test each document against the target's ranges; compare the ranges | Compare `config.chunks` of staging with the plan. Counting reads everything again on cold caches. Testing each document repeats the fold's own test with the same code |
| Who watches the oplog after a group has finished | The leader, from where the holder stopped, as in a load | The holder goes on until the leader leaves the phase. A load can read staging again if an oplog wraps while a slow shard is awaited. Here that would prove one member of three |
| Witnesses in the control tables | Their ids, looked up in the store; or the documents | The documents, in a row that is written in pages. One witness can be 16 MB |

## Holes that were found while writing it

- **A transaction that is prepared before the tripwire and commits after it.** Its writes are in an entry before S, and its commit names no collection. A member that restarts
  in between applies it to the new files, and the others lose it. So the oplog is also searched from the oldest open transaction, for prepared and partial entries.
- **Going on without a member that was stopped and never came back.** The bounded wait treats it as a straggler, and stops the next one. With a broken supervisor that takes the
  majority down for good. Now no second member is stopped until one has come back, unless the first one's agent is gone too.
- **Waiting is not stalling.** A member that waits for its turn, or is verified, reports nothing new. Counting that as silence dropped healthy members after two minutes behind a slow build.
- **Checking staging's ranges before the restarts.** Until a shard has its files, a range can move and carry no document, and the donor deletes it only much later. So the ranges are
  compared after the arm, when any move takes the real documents along.

## The first runs

The route first ran end to end at cf56dae, where the members' side joined it. In place with clients, `cancel`, a write to staging, `--from`, a config shard and an encrypted store
passed at the first try. The one failure was an exit status: two documents with one `_id` were reported as a failure and not as a refusal.

The first run at 2 GB showed what no small one had. A stopping `mongod` lets go of `mongod.lock` before its port. The swap takes about 0.1 s, so the next one
found the port taken and exited, and the agent tried again 10 s later. That hit five of six members that restarted together. The agent now [waits for the port](files-on-separate-machines.md).

| 2 GB on two shards of three, all on 8 cores | s | MongoDB's core-s/GB |
|---|---|---|
| mongorestore into an empty cluster, machine almost idle | 57.6 | 191 |
| Load, to a second | 116 | 213 |
| Files, to the same second, in place | 85 | 28 |
| Files, from the full backup, into the emptied cluster | 52 | 18 |

One run each, all exact. **Only the first row's time means much:** the others shared their cores with other work, at a load of 60 to 120 on 32 cores, and came before the fix above.
MongoDB's time leaves out what a member used before its restart. Of the 52 s, 31 were the builds, 10 that wait for the port, 4 the restarts themselves, and 1 from the first build to the first stop.

## Not done

- The forecast's rate for files is six times the load's, and a restart counts 3 s. Both come from a prototype, and were not fitted to this code.
- The leader notices a finished task within a twentieth of the time that it has waited, at most 0.5 s, and there are two such waits. Polling faster costs the config group for every shard.
