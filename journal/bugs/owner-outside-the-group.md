# A folder's group was locked out if the agents' user was not in it

Found by a model that wrote none of the code. The store's folder had mode 2770, the agents' user as owner, and a group of operators. None of them could list the backups.

**Cause.** Each new folder was made private and then given mode 2770. When its owner is not in its group, that `chmod` clears the set-group-id bit, so all that was deeper got the agent's own group.

**Fix.** `GroupFolders` makes the folder with the group's rights at once, under a mask of 007, and it keeps the bit that it inherits. Making each in the top folder and renaming it would need no mask, but leaves litter after a crash.
Folders that were made wrongly before stay so until `chgrp -R` and `chmod g+s` mend them.

**Test.** `FolderStoreTest.anOwnerOutsideTheGroupSharesAllThatItWrites`, which needs root.
