# The seconds after `addShard` could not be restored

Found by a model that wrote none of the code, by adding an empty shard whose agent was already running.

**Cause.** A time needs every shard that the cluster has then. The new shard's log began when its agent noticed, and its image some seconds later.

**Fix.** Both start at the moment of joining, which `log/Joining` reads from the config group's stored log. The oplog still has what followed, and the member can still be read at that
snapshot. It is an ordinary epoch and an ordinary image, so no reader changes. A copy that outlasts the snapshot goes on at the present.

**Test.** `ChangedTopologyIT.everyMomentAfterAShardHasJoinedCanBeRestored`, in which the shard gets and loses a collection before it has an agent.

**What failed.** The first try read every document at the joining and still dated the image in the present: looking up the majority point counts as a read.

**Not built.** Leaving a shard out of the window until it owns something: the balancer gives it a range within seconds, and a rewind would miss its writes. An empty base with the whole oplog on top:
the shard's own `admin` and `config` collections are older than that.

**Still open.** A copy that begins after the member's snapshot history has moved on, 5 minutes by default. `ChangedTopologyIT` has it as an expected failure.
