# Evidence of a restore

**Problem.** A drill's result had no duration and no counts, and nothing could compare a restored cluster with its source.

**Counts.** The groups' progress holds only sums, so that a lease does not grow with the collections. A row from each group for each collection would have been
the most direct evidence, and 48 times the writes. Counting through a router reads each collection's routing table, and took 3.7 s for 2,000 unsharded ones. So the leader asks each shard for its stored
count of each verified staging collection, before the block, and writes one row. That count can drift after a crash, which is why it is reported and never judged.

**Past restores** are kept in the cluster's results. A restore writes nothing to a store that it reads, so production does not learn of a drill elsewhere.

**`verify --time`** shares the fold with a restore, and nothing of its writing. Expiry would make any long comparison fail, so a drill pauses it, and a paused rule counts as set.
Indexes come from `$listCatalog`, as `listIndexes` asks only one shard. It runs in one process: sharing it among the agents is not built.
