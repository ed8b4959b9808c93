# A restore by files crashed a member that had joined during the build

Found by a model that wrote none of the code.

- **How it showed.** A member with no agent joined a shard while the files were being built. After "done" it served the old data, then exited at the arm, and nothing restarted it.
- **Cause.** The members were checked once, before the build. Any that lacked the files at the arm was taken for a late one. A member that was down was never checked at all.
- **Fix.** The holder reads the configuration and the heartbeats again before the tripwire, before the brake and before the arm. Every member without the files needs an agent that has allowed its restart, up or down.
  The holder waits for one as long as the build took, within 30 s and 5 minutes, and then its shard loads. Under `auto` a member that has become delayed counts too.
- **Options.** To load at once would cost hours for a pod whose agent starts seconds after it. To fail the restore would throw away the other shards' files.
- **What it leaves.** Nothing can take an arm back, so a member that joins after it, with an older disk, still exits.
- **Test.** `SimulationTest.theArmStopsNoMemberThatHasJoinedWithoutAnAgent`, and two methods of `GroupFileSwapTest`.
