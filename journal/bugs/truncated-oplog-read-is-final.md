# A read of the oplog's oldest entry could fail a restore

Found by reading, after the same race broke `LostNodeIT`'s own read on a busy machine. It was not seen in a restore.

- **How it showed.** The server dropped the oldest entry while a `find` stood on it, and answered `CappedPositionLost`.
- **Cause.** A restore's proof makes the same read, and took that error for one that the server would repeat.
- **Fix.** `ServerErrors` counts it among the errors that pass. The test's read is repeated too; its limits and workload are the same.
- **Test.** `ServerErrorsTest.aReadThatTheOplogsTruncationOvertookIsWorthAnotherTry`.
