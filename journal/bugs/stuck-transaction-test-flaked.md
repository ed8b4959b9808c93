# `StuckTransactionIT` failed in one of four full runs, and hung

Found by the full test run.

- **How it showed.** Both backups were done, the test failed with its member still frozen, and the class ran into its 20-minute limit. No message was printed and the cluster leaked.
- **Cause of the hang.** Closing the traffic waits for its requests, and those waited for the frozen member. JUnit reports a failure only after the teardown.
- **Likely cause of the failure.** The test froze the participant and then let the coordinator send its commit. The coordinator waits for ever only if it has a spare connection to send it on. A new one times out in its handshake, and then the successor is told. The run's own logs were lost, but `dropConnections` on the coordinator at that moment gave the same picture: both backups done, and "still prepared" failed.
- **Fix.** The participant holds the commit at a fail point, and is frozen once that has arrived. The test then passed with `dropConnections` too. `Lab` prints a failure at once and resumes frozen servers, and a resource that does not close in three minutes no longer holds up the rest.
- **Test.** `StuckTransactionIT`, `TeardownTest`.

## The chosen successor never won

- **How it showed.** In a later full run, the test's set-up asked one secondary to step up for 180 s, and every answer was "Election failed". Only that message was kept.
- **Likely cause.** With the primary frozen, a candidate needs the vote of the one other member, which refuses whoever is behind it. If that member is ahead, it is elected by its timeout and takes the test's writes, so the chosen one keeps lagging.
- **Not shown.** I held the chosen member back at the freeze, and in a second run until the other was primary. It won within 20 s both times, on a machine far less busy than a full run's.
- **Fix.** `ReplicaSet.electSuccessor` asks both, and the test goes on with the winner. With the first secondary held back, the second won and both methods passed. No limit, workload or assertion changed. `FrozenPrimaryIT` chose its successor in the same way, and now uses it too.
