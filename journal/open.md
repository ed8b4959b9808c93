# Opening the past

**The problem.** A model that played an operator could not look at yesterday with ordinary tools. `find` has no count, sort or aggregation, reads the collection again for each question, and needs the store's credentials and key.
`restore --as` restarts production's members. A drill already restores one shard into a private server, so `open` gives the same `LocalRestore` all shards' parts of some collections.

## The design

These were chosen by reasoning, and not by trial.

| Question | Chosen | Set aside |
|---|---|---|
| What answers the queries? | A real `mongod`, so that every stage and index works | A server of our own over the store would start at once, and would scan for nearly every query |
| One server, or a cluster? | One | A server for each shard and a router would hold shared ids as they were, at 50 processes for 48 shards |
| One `_id` on two shards | The build gives that collection up. It is loaded, and what the server refuses goes into `cutline_twins` | Looking for twins first would read everything twice, also when there are none. It would miss ids that only a collation makes equal |
| One unique key on two shards | The build gives that index up. The server tries it, and then builds a plain one | Making every index plain would hide the clash |
| A filter | The matches are inserted | A filter inside the build would be faster when most documents match. But then one can open the whole collection |
| Read-only | A login with `readAnyDatabase`, made last | A restart in a read-only mode costs a start, and would keep us from deleting what is erased later |
| What kind of server? | A standalone one, which keeps no history | A replica set of one, as in a drill, [gave erased documents](bugs/open-gives-erased-document.md) |
| An erasure while it serves | It looks every 10 s, deletes the documents, and ends the open cursors | Stopping would end every session in a cluster that erases often |
| `kill -9` | One shell kills the server, and another deletes the files. Each run has its own folder, so a late sweep cannot hit the next | The drill left its files for the next run, and there may be no next `open` |

A document whose `_id` is not its first field goes in by `applyOps`, which replaces whatever has that id without a word. So `PieceLoad` looks before such an insert, while no other batch is under way.

## Its time

One collection of 1.0 GB with three indexes and 68 layers, on the same 4 pinned cores, from a directory server with no delay. The bench is `scripts/bench-restore --size 1GB --members 1 --cores 4 --delay 0`.
The two took turns on one store, at commit 661e2d17. Other work kept the machine's load between 160 and 270 on 32 cores, so the processor time says more than the seconds do.

| Run | The bench's restore, s | Its agent and build, core-s | `open` until it served, s | `open` with its build and server, core-s |
|---|---|---|---|---|
| 1 | 70.8 | 32.7 | 49 | 28.9 |
| 2 | 111.6 | 36.7 | 43 | 28.2 |
| 3 | 36.0 | 29.1 | 20 | 25.7 |

`open` was the shorter each time, as it has no lock, staging or switch. Its server was then a replica set. That store has one shard. Several shards, `--where` and twins have been tested, and not timed.
