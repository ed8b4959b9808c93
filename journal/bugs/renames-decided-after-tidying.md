# A frozen leader could decide renames after the tidying had begun

Found by a model that wrote none of the code, by reading.

**Cause.** The transaction that decides the renames checks the fence and then commits. Nothing ended it in between. So whoever tidied up
could find no rename to finish, and drop staging as it became the live collection. Thawing stood in the way only where a sharded collection was replaced.

**Fix.** Staging's entries get a mark before that transaction, and tidying removes it first. That write conflicts with an open
transaction, and a later one fails its fence. Restores that do not rename together have no such mark, and write nothing more.

**Test.** `RenamesTogetherIT.nothingIsTidiedWhileALeaderThatHasPassedItsFenceCanStillDecide`.
