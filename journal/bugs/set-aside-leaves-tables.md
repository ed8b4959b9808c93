# A member that was synced afresh kept old tables

Found by a model that wrote none of the code.

- **How it showed.** With `directoryPerDB`, tables that were newer than the checkpoint stayed on its disk for good.
- **Cause.** Tables that the checkpoint does not list were looked for only in the top folder.
- **Fix.** They are looked for two levels down too, except in a folder with metadata of its own, which is somebody's copy.
- **Test.** `MemberFolderIT.whatDoesNotSuitIsRefusedAndAMemberCanBeSetAsideWithoutLoss`.
