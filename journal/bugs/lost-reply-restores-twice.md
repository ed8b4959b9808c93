# One command restored twice, or said "refused" after restoring

Found by a model that wrote none of the code.

- **How it showed.** The reply to the request for the lock was lost, the restore ended, and a backup began. The command asked again and was refused. With `--wait-for-lock` it then restored again under a new id.
- **Cause.** `Operations.start` reported a conflict without looking for the operation's own result.
- **Fix.** It looks for the result after it has read the lock row, and before it refuses or starts anything.
- **Test.** `OrdersTest.oneThatRanWhileItsReplyWasLostIsNeitherRefusedNorRunAgain`.
