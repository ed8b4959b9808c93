# Placing data by its bytes

A restore waits for its fullest shard. Two things made that shard needlessly full.

**Shards were counted, not weighed.** Shards of 20, 1 and 20 MB went into a cluster of two as 40 and 1. `Placer` now places the largest first, each on the target with the fewest bytes.
It asks for sizes only if two sources must share a target, so the usual restore reads no more than before. Above 64 GB the sizes are those of the shards' images, as 48 manifests take seconds to read.

Keeping names can still leave 30 and 10 where 20 and 20 would do. For another cluster's backup without zones, both ways are worked out, and names are given up if that takes a tenth off the fullest target.
A cluster's own shards always keep their names, so that a rewind finds each document where it was.

**Clients got there first.** An application that connects to a new cluster creates its empty collections, and MongoDB put all their databases on one shard. Unsharded collections follow their database.

| Option | Why not |
|---|---|
| Stage on the right shard with `moveCollection` | MongoDB 7.0 lacks it, and every step that asks for a database's home would have to change |
| Drop the database and create it anew | It changes live data before the switch |
| `movePrimary` after the switch | It copies all the restored data |
| `movePrimary` before staging | Chosen. It is cheap while the database holds next to nothing |

A database is moved only if the restore replaces all its collections, and it is empty or holds at most 16 MB and a hundredth of what it will get.
A late move by a leader that has been replaced is like a client's, which every route already survives. The plan names the moves, and each collection that still lands on another shard than its source's.

That includes a collection that `moveCollection` had put beside its database's primary shard. It still comes back on the primary shard.
