# A restore waited 2 minutes for the log of a shard that had just come back

Found by a model that wrote none of the code.

- **How it showed.** A shard was removed and added again while its agent was down, and a restore took the lock before the agents' own backup. It failed after 120 s, with nothing changed.
- **Cause.** The wait took any open log of that name for one that would cover the present. But an epoch counts only for the membership in which it began.
- **Fix.** Such a shard is treated like any other that has no image yet.
- **Test.** `TargetArchiveTest.norOneWhoseShardHasJoinedAgainUnnoticed`.
