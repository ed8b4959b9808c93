# A clone put its own backups into the original's store

Found by a model that wrote none of the code, by starting a copy of the disks under the same host names while the original was down for a minute.

**Cause.** A stored log that the oplog lacked, and that stood still for 30 s, was taken for proof of old disks. A copy whose original is down sees exactly the same.

**Fix.** After the silence a cluster goes on only with other proof: the deployment name that the store records, a take-over, or a log between epochs whose last entry was its own.
Otherwise it stands back until `init --take-over`, and `CutlineStandsBack` fires. The refusal is lasting, or a copy would only have to wait for its oplog to wrap.

A take-over is now routine, which showed four more holes. An agent's verdict from just before it could overwrite it. It let a cluster write into a history that lay in its future.
It brought expired dirty spans back. And a cluster that stood back ran a `restore --from` that had come back with its disks.

**Cost.** Without `CUTLINE_DEPLOYMENT`, old disks, and a forced reconfig that loses writes of the leading group, now need one command.

**Test.** `OwnerWatchTest`, and `HistorySimulation` with the mutant `NO_MORE_THAN_SILENCE`. `OldDisksIT`, `RoutineChangesIT` and the checker wait to be asked, and then give the take-over.

**Not taken for proof.** An agent that has run throughout: a snapshot of a virtual machine has its memory too. Its `--state-dir`: that is often on the same disks.

**Later.** A copy that holds the log's very last entry, or whose oplog starts after it, is told apart by [where its agents run](clone-holds-the-whole-log.md).
