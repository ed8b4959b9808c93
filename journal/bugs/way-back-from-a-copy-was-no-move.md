# Going back to the store that a cluster had left was judged wrongly

Found by reading, and not tried on a real cluster.

- **How it showed.** After a move to a copy with the same bucket and prefix, `init --endpoint` back to the first store was not refused during an operation, and the copy was not noted as left.
  And exclusions that had been changed together with a move could go back to the old store's.
- **Cause.** Only an open copy or an empty bucket counted as another store. And the old store's log goes on for a moment after a move, so it passed for a future that the cluster had lost with its disks.
- **Fix.** A store has [an id](../moving-the-store.md). One whose log ends where the cluster left it has no later word.
- **Tests.** In `StoreMoveTest`: `aNewEndpointIsTheSameStoreButTheWayBackFromACopyIsAMove` and `whatWasIncludedWithAMoveStaysSoOnTheWayBack`.
