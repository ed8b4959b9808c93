# A store that was away at a move never got its note

Found by a model that wrote none of the code.

- **How it showed.** The cluster fell back on a copy while its store was down. That store returned, and later the disks went back to before the move. The agents went on in the first store,
  and the backup made since the move was not listed.
- **Cause.** Only an agent that saw the settings change tried to write the note, and only once.
- **Fix.** The cluster's row for each store that it has left says whether that store has been told. Until then every agent of the leading group tries, also one that started after the move.
  Such an agent first judges the store by the oplog, so a clone still leaves the original's store alone, and it writes only to a store that was once approved.
- **Tests.** `OwnerWatchTest.aStoreThatWasAwayAtTheMoveGetsItsNoteFromALaterAgent`, and the two after it.
- **Limit.** If the disks go back and every leading agent restarts before the first store has returned, nothing that the cluster can reach knows of the move.
