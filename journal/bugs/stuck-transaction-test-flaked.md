# `StuckTransactionIT` failed in one of four full runs, and hung

Found by the full test run.

- **How it showed.** Both backups were done, the test failed with its member still frozen, and the class ran into its 20-minute limit. No message was printed and the cluster leaked.
- **Cause of the hang.** Closing the traffic waits for its requests, and those waited for the frozen member. JUnit reports a failure only after the teardown.
- **Likely cause of the failure.** The test froze the participant and then let the coordinator send its commit. The coordinator waits for ever only if it has a spare connection to send it on. A new one times out in its handshake, and then the successor is told. The run's own logs were lost, but `dropConnections` on the coordinator at that moment gave the same picture: both backups done, and "still prepared" failed.
- **Fix.** The participant holds the commit at a fail point, and is frozen once that has arrived. The test then passed with `dropConnections` too. `Lab` prints a failure at once and resumes frozen servers, and a resource that does not close in three minutes no longer holds up the rest.
- **Test.** `StuckTransactionIT`, `TeardownTest`.
