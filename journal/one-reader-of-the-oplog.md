# One reader of a live oplog

**Problem.** Thirteen classes built their own query of the oplog. A query for entries that have been dropped silently starts at the oldest one left, so finding nothing proves nothing, and each had to remember that.

**Options.**
- Send them all through `OplogSince`, which asks a peer for what a primary lacks. It retries and holds its results in memory, which suits neither the log's tail nor an undo's stream.
- Check the oplog's start after every query. That is a second round trip, which an undo would pay with each read although it proves its cursor unbroken by itself.
- One class for the queries, with a checked and an unchecked way in. Chosen.

**Decision.** Only `mongo/MemberOplog` names the oplog. Its `search` says whether it could tell, and the lint refuses a caller that ignores the answer. `LayersTest` lists the classes that may do without. `OplogSince` adds the peers on top.

**What it changed.** The scan of a capped collection on 7.0 had never asked whether the oplog still reached back to its read; it now reads each document again if not. And [a search of a few seconds no longer reads the whole oplog](bugs/oplog-search-read-the-whole-oplog.md).

**Not merged.** `StagingWatch` and `StagingOplogWatch` both follow staging through this reader. Where it cannot tell, a load reads its copies back again, while a restore by files must fail, so little else is common to them.
