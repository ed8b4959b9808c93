# A lagging majority failed an undo

Found by a model that wrote none of the code.

- **How it showed.** With a shard's majority 35 s behind, each attempt wrote one batch and stopped, until the undo gave up.
- **Cause.** The driver waits 30 s for a commit, and 10 s for its one retry. The outcome then counted as unknown.
- **Fix.** `MajorityCommit` goes on to wait for a no-op, and checks that no election came between. Rewinds and loads commit through it too.
- **Left.** Each such commit takes 40 s longer than the lag. One through a router still times out. See `MajorityCommitTest`.
- **Test.** `UndoIT.aCommitThatTheMajorityIsSlowToTakeIsWaitedFor`.
