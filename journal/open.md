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
| An erasure while it serves | It looks every 10 s, and deletes the documents | Stopping would end every session in a cluster that erases often |
| `kill -9` | One shell kills the server, and another deletes the files. Each run has its own folder, so a late sweep cannot hit the next | The drill left its files for the next run, and there may be no next `open` |

A document whose `_id` is not its first field goes in by `applyOps`, which replaces whatever has that id without a word. So `PieceLoad` looks before such an insert, while no other batch is under way.

## Its time

