# A backup that the store had as done was reported as failed after a change of endpoint

Suspected by a model that wrote none of the code, and then reproduced by the test.

- **How it showed.** A backup was abandoned while its store was away. After a change of endpoint, its result was "failed" though its outcome in the store was "done".
- **Cause.** `AbandonedBackups.settle` took any other address for another store, and did not ask it.
- **Fix.** It asks the present store if that has the same bucket and prefix, or has the backup's outcome.
- **Test.** `BackupEndingTest.andSoItDoesAtANewEndpointOrInACopy`.
