# `forget` missed a kept backup after a `movePrimary` and a rename

Found by a model that wrote none of the code.

- **How it showed.** A collection was loaded, or a `movePrimary` of it failed. It was then moved and renamed, and that log expired. After `forget` the kept backup still gave the document.
- **Cause.** Recording the drops brought it in. `NameHolders` took only the name's last known holder for the moved collection's original. That was the aborted clone, or the collection before the load, and both had been dropped.
- **Fix.** Every holder whose recorded drop comes later counts too. A working collection's rename is recorded, as a creation.
- **Tests.** `NameHoldersTest.theCloneOfAFailedMoveHidesNothingFromTheNextMove` and `RenameRecorderTest.aWorkingCollectionThatTakesAUsersNameCountsAsACreation`.
