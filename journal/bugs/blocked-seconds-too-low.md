# A block of 16 s was reported as under 2 s

Found by a model that wrote none of the code.

- **How it showed.** The leading agent was killed just before it lifted the block, and started again 15 s later. A client timed the block, and `blockedSeconds` said 2.
- **Cause.** The figure was fixed with the verdict, and the leader died before it had lifted the block.
- **Fix.** The result takes a time after the lift, and adds the blocks that were lifted earlier.
- **Test.** `BlockedWritesTest.theResultCountsAnEarlierBlockAndTheWaitForTheLift`.
