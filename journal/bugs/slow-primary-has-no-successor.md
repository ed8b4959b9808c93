# A slow primary with no successor was told to step down again and again

Found by a model that wrote none of the code.

- **How it showed.** The other members had priority 0. The shard's writes stopped for 10 s of every 20 until the primary's build ended.
- **Cause.** `SlowMembers` left the primary without asking whether another member could be elected.
- **Fix.** A primary is left only if a member that can be elected has its files. If it has stalled and none has, the group loads.
- **Test.** `GroupFileSwapTest.aSlowPrimaryThatNoMemberCanSucceedIsAwaited` and `ifItHasStalledItsGroupLoads`.
