# An undo reads the oplog before it commits

The store ends at the horizon, and a live document shows only its last state. Three wrong results came from that gap: a value changed and
changed back, a changed shard key, and an id reused on another shard.

Each holder now takes its own horizon and follows the primaries' oplogs from there, filtered by the server for the one collection. A batch
merges with what is known, writes, and then, with its documents locked, writes a no-op and reads up to it. If a merge comes out
differently it aborts. Other shards are read only after a range has moved, or when a document is absent or has been inserted or deleted.

| Considered | Why not |
|---|---|
| Waiting for the store in each transaction | Clients would wait for a slice, and a lookup, per batch |
| Setting written documents aside for another round | A busy document is written in every round |
| Reading the oplog between the read and the write | It widens the window in which a client aborts the batch |
| A change stream | It needs a new privilege, and moves only with every shard's majority |

The writes wait in memory. When they outgrow their share, the highest keys are dropped, and the holder gives up its lease on reaching them.
That, a rollback and an oplog that has wrapped all end the same way: the successor takes a later horizon.

The cost is a no-op and one oplog read for each batch, during which its documents stay locked. It has not been timed.
