# What a restore does before its data work

**Problem.** On [48 shards](the-curve-on-real-machines.md) the command of a rewind took 5.6 s before it gave its order, and the leader then made the same check, and read every group's catalog in each of three rounds.
With a real store it would be worse. The routing tables, the views and a primary shard's DDL under way are ordinary collections, so reading one opened every layer and every unmerged link of its group.

Requests were counted by caller on eight one-member shards, with the store 20 ms away. The machine's load average was 50 to 120, so trust the counts.

| Change | Before | After |
|---|---|---|
| The leader alone checks a large restore whose route is given | 226 store requests before a rewind's order, and 74 before that of files | Under 20, for any number of shards |
| One view serves the check and the test of whether a rewind is possible | 27 requests in the leader | None |
| Catalogs are read only up to their last change, and kept | 50 and 9 requests in the first two rounds | Under 5 |
| The logs' receipts show that a round has the catalogs of the last | 29 to 38 requests with writes blocked | One read of the ledger, by the code |
| Calls to many groups run on virtual threads | 27 to 48 ms of processor time to start 48 threads, in a test of its own | Not timed in a restore |

## The log says when its metadata last changed

Each link has `metadataChanged`: the time of the last change to the catalog, to a `system.views`, or to anything that is kept of `admin` and `config`. For a later time, a reader folds those at that time instead, or at its base's.
Two times that lead to the same one share what was read. The decoder sees the writes, as only it has their names. A change to the catalog is taken from the slice's runs, as several classes make those.

Every way of not knowing gives the old reading. A holder that finds no time starts at the log's end. 0.2.1 drops the field, and so does any new state that the slicer has not stamped.
The reader of catalogs refuses any other collection, so a later use cannot read a stale one by mistake.

| Option | Why not |
|---|---|
| Note only the catalog | Every shard that was ever a database's primary has the table of DDL coordinators, which would still need all its layers |
| A time for each table | The balancer changes the routing, and little else changes often. One time serves 48 of 49 groups |
| The command hands its summary to the leader | The leader would take a person's word for definitions that it then creates with its own rights |
| The plan samples a few shards' logs | It would call a collection unchanged that was damaged on another shard. It now reads 12 at once, and not 4 |

## Who checks

A refusal from the leader has the same exit status and JSON as the command's. But it takes the lock, and stays on record as a restore that was refused. So the command still checks first where that is quick,
where it shows a plan or chooses the route, and where it will not wait for the answer. It says what will not be restored after the order, while the agents work.

The command's estimate was the only guard of a rewind's temporary disk. The worker now stops with 512 MiB left.

**A wrong guess** was that the leader's many short steps on 48 shards were the network's. Each started a thread for every group.
