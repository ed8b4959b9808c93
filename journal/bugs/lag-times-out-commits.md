# A lagging majority failed an undo

Found by a model that wrote none of the code.

- **How it showed.** With a shard's majority 35 s behind, each attempt wrote one batch and stopped, until the undo gave up.
- **Cause.** The driver waits 30 s for a commit, and 10 s for its one retry. The outcome then counted as unknown.
- **Fix.** `MajorityCommit` goes on to wait for a no-op, and checks that no election came between. Rewinds and loads commit through it too.
  Through a router it repeats the commit until there is an answer, an election or a stall. `restore --id` uses it too.
- **Wrong guess.** An undo across shards seemed to fail by that timeout too. With a real lag of 35 s, the watch for frozen holders aborted it after 1 s, while its coordinator waited for a majority. Now the config group coordinates, and the watch spares what that is committing.
  With that lag the undo took 284 s and the restore 146 s, and neither changed hands.
- **Cost.** A commit on one shard takes 40 s longer than the lag. One across shards takes one more read.
- **Test.** `UndoIT.aCommitThatTheMajorityIsSlowToTakeIsWaitedFor`, `soIsOneAcrossShardsWhoseCoordinatorIsSlow`, and `MajorityCommitTest`.
