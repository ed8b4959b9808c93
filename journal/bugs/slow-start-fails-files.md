# A slow start failed a restore by files

Found by a model that wrote none of the code.

- **How it showed.** The first member was restarted at once and needed 150 s to answer. The restore failed with "was stopped and has not come back".
- **Cause.** Only writes to its files counted as a sign of life.
- **Fix.** A server that holds `mongod.lock` is stopping or starting, and gets 30 minutes wherever the restore cannot go on without it. To stop the next member meanwhile was rejected: if the files are what holds the first one up, that ends the shard's majority.
- **Test.** `MemberStepsTest.aServerThatHoldsItsFolderAndDoesNotAnswerIsStillStarting`, `MemberProgressTest`.
