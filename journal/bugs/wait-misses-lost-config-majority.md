# `wait` missed the failure of a backup whose config group could not commit

Found by a model that wrote none of the code.

- **How it showed.** One member of a config shard had fallen off the oplog, and a second died. `wait` had not ended after 170 s, in three runs of three.
- **Cause.** The stale member's vote kept a primary, which answered reads and committed nothing. The agents wrote the failure to the store within 40 s, but could write no result to the cluster.
  The command asked the store only when the cluster did not answer.
- **Fix.** It also asks the store while the cluster shows no heartbeat of the leading group. The same case now ends after 42, 48 and 43 s.
- **Wrong guess.** That the backup itself was still running.
- **Test.** `WaiterTest.andWhileItsPrimaryAnswersReadsButCannotCommit`.
- **Elsewhere.** `status` read the same old heartbeats, and said that no agent was running. When all are silent it now says only that, and names both causes (`AgentFindingsTest`).
