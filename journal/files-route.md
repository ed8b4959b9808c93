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

## The protocol's records and corners

The manual has [the steps](../docs/files-protocol.md#the-steps) in outline, and [every step](#every-step) is below. S is the time of the tripwire's insert.

### A group that gives up

Such a group loads its own part. After the tripwire its members may differ in staging. So the holder first drops the tripwire at majority, and then drops each staging collection and creates it again under the same UUID.
A member can take files only at a checkpoint that has the tripwire, so it still has those drops to replay.

The server cannot be made to refuse a late create, so each is noted in the lease and sent once. If one is never answered, the group [waits until its connection is gone](bugs/noted-create-fails-files.md).

### On each member

`MemberLoop` holds no lease, and starts before its member answers. It works out each step from the member, the rows and its data folder, where it keeps this until the restore has ended:

| In `cutline.side` | Holds |
|---|---|
| `ID/build` | The build's progress, and then its files. They outlive the restore if its tripwire may be armed and the member still has the ballast |
| `ID/plan` | The `plan` row, saved once the member's own digest has matched |
| `ID/swap` | The renames of a swap that has begun |
| `stopped` | That the agent has sent `shutdown`, so that it or its successor has the member started again |
| `unchecked-*` | The tables that went in fresh, until they have been read again |
| `aside-TIME` | The member's own files, during its initial sync |

Files are set aside only while the agent holds `mongod.lock` and the other members have just committed a write. From MongoDB 8.0 on a member acknowledges writes before
it applies them, so one that exits at the arm may hold writes that only one other member has.

### A late member

`LateRestore` goes on after the restore, from the `request` and `plan` rows. A pin `ID/late/GROUP` keeps its source until the member follows its group, is synced afresh, is removed, falls off the oplog, or has been away for a day.

If the others can commit a write without it, the swap has the server cut its oplog at its checkpoint and fetch the rest again. The same cut sends a member with no checkpoint at S through the brake again. [The journal](late-members.md) says why.

### The rows

They are in `cutline.state`, under `restore/files/ID/GROUP/`, and go when the restore ends.
Whoever writes one puts its id in `admin.cutline.commands` on the shard's own primary, a capped collection of 16 KB which stays.
The shard's agents tail that, and read a row again when it is named, or after 2 s.

| Row | Written by | Holds |
|---|---|---|
| `request` | Holder, once | What to build |
| `built` | The first member to finish, once | Digest, counts, multikey paths and witnesses |
| `plan` | Holder, once | S, the digest, and each collection's name, UUID, options and indexes |
| `definition/UUID` | Holder, once, if the group gives up | The options of a staging collection that it creates again |
| `restore/files/ID/terms` | Leader, once | The collections that every group loads, and whether the cluster was empty |
| `restarts` | Holder | Who may stop now, and the round of verification. It only keeps pauses short |
| `member/HOST` | That member's agent | Its stage and progress |
| `restore/armed/GROUP` | Holder, before the arm | The newest tripwire that may be armed. It outlives the restore |
| `restore/late/GROUP/ID/HOST` | Holder, before the arm; then the group's agents | A late member's step and time left. It outlives the restore, and keeps `request` and `plan` |

### Every step

| Step | Who | What |
|---|---|---|
| Request | Group's holder | Checks each member, and fixes what to build |
| Stage | Leader, then holder | Creates staging beside the builds, and loads the collections that are not written |
| Build | Each member | Writes and reads back [every file](table-files.md#the-format). Only files with the group's first digest are adopted |
| Check | Each member, beside its build | Stores every type of value in `local.cutline.probe*`, and compares its own files with Cutline's |
| Match indexes | Holder | Compares the built indexes with those that the server has made. One that differs is dropped, or its collection is loaded |
| Spare | Holder | Asks each member what a restart would make it forget. Each agent asks again before its stop |
| Witnesses | Holder | Inserts the few real documents that make every multikey path, as those flags are in the catalog and not in the files |
| Tripwire | Holder | Inserts one document of almost 16 MiB into `admin.cutline.tripwire.ID`, at time S. The built files hold it without that ballast |
| Checkpoint | Each member | Once S is committed there: `fsync`, until its data folder shows a checkpoint at or after S |
| Adopt | Each member | Reads its files again [unless they are fresh](../docs/files-reference.md#damage-on-the-disk). In its turn it stops, tests its data folder offline, swaps the files in behind a barrier, and starts |
| Verify | Each member | No ballast; counts, sizes and multikey flags as built |
| Wait | Holder | For a verified majority, and for others unless they are [too slow](../docs/files.md#slow-members) |
| Leave | Holder | Steps down a primary that lacks the files, and notes each late member. If one has no confirmed checkpoint, it writes the brake: 600 small updates of the tripwire, which only a member with the ballast is slow to apply |
| Arm | Holder | Raises the group's arm notice, then adds 256 KB to the tripwire's document. A member that still has the ballast cannot apply that, and exits. The same update tells the log where the documents came from |
| Finish | Holder | Has the server build the other indexes, loads what was not writable, and finds the arm in its stored log. It then watches its staging until every group is ready |
| Prove | Leader | Each part of each collection is on some group, staging's ranges are as planned, and no client wrote. It switches as a load does |

### What stops each fault

| Fault | What stops it |
|---|---|
| A stale agent swaps files after the switch | It tests the folder while it holds `mongod.lock`, and every collection must still have its staging name and UUID |
| A crash in mid-swap | The barrier: a change to `storage.bson`, with which `mongod` refuses to start until an agent has finished the swap |
| A member misses the swap, has an old disk, or was synced from one that had not adopted | The arm, which no mode of replication can pass. The tripwire is in `admin`, which an initial sync copies first |
| A member builds flawed files | The read-back, and the digest that all must share. A member that was synced from another builds too before it counts, so that one build never makes a majority |
| A client writes to staging between two members' restarts | The holder, and then the leader, search the oplog from S on, with migrations' entries included. Before the arm any command fails the restore too. A transaction that was prepared before S is looked for separately |
| The oplog loses a stretch before it is searched | The restore fails. Reading staging again would prove only one member |
| A client empties or changes the tripwire | The same search, and the arm must match one document |
| A late arm | It carries its own tripwire's UUID, and a failed restore drops that first |
| A late `shutdown` | Nothing. It costs a restart |
| Nothing restarts a stopped member | No second one is stopped until one has come back |
