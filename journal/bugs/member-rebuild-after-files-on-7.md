# On MongoDB 7.0, no member could be rebuilt after a restore by files

Found by a model that wrote none of the code, on a cluster. The rebuild was refused after two minutes, every time.

**Cause.** A restore by files leaves a capped table in `admin` on each shard. The member's seed copies every table there at a snapshot, and 7.0 has no snapshots of capped tables.

**Fix.** That table is read as it is. Only a restore writes it on a shard, and none can run beside a rebuild.

**Test.** `PeerTablesTest` checks the read. The sequence on 7.0 was run by hand.
