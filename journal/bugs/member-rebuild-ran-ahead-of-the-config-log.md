# A member's rebuild was refused while the config group's log lagged

Found by a model that wrote none of the code, on a cluster: once in about 20 rebuilds with no fault, and each time that the config group's agent was killed as the build began.

**Cause.** The seed waited until the shard's log had reached its oplog entry. The build also reads the config group at that time, and a refusal there is final.

**Fix.** The seed waits for every group that it reads. A shard's rebuild had no such fault, as its leader waits for each healthy group before it reads that group, and before it publishes the plan.

**Test.** `MemberSeedTest`.
