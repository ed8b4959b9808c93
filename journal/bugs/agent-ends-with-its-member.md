# An agent that ended with its member restarted it 20 times

Found by a model that wrote none of the code.

- **How it showed.** The agent ran in the container of `mongod`. Each new agent stopped the member again, and after 2 minutes the restore failed, as the member "has not come back". It had come back each time.
- **Cause.** The count of stops was in the agent's memory. The holder took a member that stayed in `RESTARTING` for one that was away.
- **Fix.** The stops, and the runs of the agent that asked for them, are counted in the side folder. The fourth agent to find the files not swapped in has its shard loaded, and says why. A member that is running is never said to be away.
- **Options.** The others could go on without that member. But the arm would then stop it for good, as such an agent can never swap its files or set them aside.
- **Test.** `MemberStepsTest.agentsThatEndWithTheirMemberStopItThreeTimesInAll`, and `GroupFileSwapTest.aMemberThatIsBackWithoutItsFilesIsNotSaidToBeAway`.
