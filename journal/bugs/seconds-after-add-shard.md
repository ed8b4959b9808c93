# The seconds after `addShard` could not be restored

Found by a model that wrote none of the code, by adding an empty shard whose agent was already running.

**Cause.** A time needs every shard that the cluster has then. The new shard's log began when its agent noticed, and its image some seconds later.

**Fix.** Both start at the moment of joining, which `log/Joining` reads from the config group's stored log. The oplog still has what followed, and the member can still be read at that
snapshot. It is an ordinary epoch and an ordinary image, so no reader changes. A copy that outlasts the snapshot goes on at the present.

**Test.** `ChangedTopologyIT.everyMomentAfterAShardHasJoinedCanBeRestored`, in which the shard gets and loses a collection before it has an agent.

**What failed.** The first try read every document at the joining and still dated the image in the present: looking up the majority point counts as a read.

**Not built.** Leaving a shard out of the window until it owns something: the balancer gives it a range within seconds, and a rewind would miss its writes. An empty base with the whole oplog on top:
the shard's own `admin` and `config` collections are older than that.

**A late copy** finds that the member's snapshots have moved on, after 5 minutes by default. The log now goes back to the joining whenever the oplog does, and `image/EarlierImage` works that
moment's image out from the late copy: what the log does not mention was as it was copied, and what it first mentions by an insert did not exist. The result is again an ordinary image.
It costs the reading of that oplog before the backup ends, and the late copy is uploaded only to be dropped. The tests are `EarlierImageTest` and `ChangedTopologyIT.soCanOneThatTheShardsSnapshotsNoLongerReach`.

**Three cases still cost every shard those seconds.** A change to the shard's own accounts counted as one to the routing tables, although no restore reads them. They are now left out of the earlier image.
A full backup, and a copy after writes to an excluded collection, must be of the present, and so did not go back at all. They now keep their copy, and the earlier image beside it.
The tests are `EarlierImageTest` and `ChangedTopologyIT.neitherAFullBackupNorExcludedWritesCostThoseTimes`.

**What cannot be had.** If something that the shard came with has changed before the late copy, its earlier value is in no snapshot and no oplog. That collection is withdrawn until the copy.
