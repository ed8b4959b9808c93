# A frozen config member keeps writes blocked for 40 s

Found by a model that wrote none of the code.

- **How it showed.** With 20 sharded collections and a config secondary frozen as the switch began, writes were blocked for 34 to 44 s in seven runs.
- **Cause.** The coordinators of the renames read from that member, and wait out MongoDB's 30 s.
- **Tried.** `killOp` on the threads `ShardingDDLCoordinator` and `RenameCollectionParticipantService`, only under the block: 24, 31 and 32 s, each restore exact. The servers go on choosing that member for about 20 s, so no more can be gained. It was not kept: the kill can also hit a coordinator that is cleaning up, and three runs do not show that safe.
- **Left.** It is open.
- **Test.** `FrozenSecondaryIT.aFrozenConfigMemberCostsUnderHalfAMinute`, an expected failure. It makes the frozen member the nearest to the shard, so that the reads go there: 39 to 43 s in four runs, each at the first of up to four tries.
