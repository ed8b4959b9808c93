# Disks of different moments, and a copied shard that takes the original's place

Two leads of a model that wrote none of the code. Nothing was changed.

**Disks from snapshots of different moments** can hold half of a transaction. The cluster then serves that to every client, and a backup that equals the cluster has it too.
No backup can mend it, and refusing would leave all later writes without one. What Cutline can know, it acts on: a group whose oplog lacks the stored log's end gets a gap and a new image,
a leading group in that state stands back until an operator takes over, and a mixture from inside a restore fails backups. The times before stay restorable, which is the way back.

**A copied shard** that rewrites `config.shards` after a forced reconfig is the shard for every router. While the original's members answer, both sides stand back.
Once they do not, the copy cannot be told from the one survivor of a disaster, which must be followed. The gap keeps the two histories apart.

**Tests.** Both are expected failures: `OldDisksIT` puts one shard's disk back to before a transaction, and `SplitWatchTest` silences a copy's original.
The second gives the watch just what the test of a disaster's survivor gives it, so only a new source of evidence could make both pass.
