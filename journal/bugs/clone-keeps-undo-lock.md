# A clone that was taken during an undo kept the lock for good

Found by a model that wrote none of the code, by starting a disk snapshot on another host. `cancel`, `init`, `restore --from` and `uninstall` all failed on the running undo.

**Cause.** Only an agent can end an undo that has begun to write, and a cluster that stands back took up no undo.

**Fix.** The leading group's agent takes it up only to fail it. That closes its fence on the shards that name this config group, and writes nothing to the store.

**Test.** `CopiedClusterIT.aDeploymentsNameTellsACopyWithTheSameHostNames`.
