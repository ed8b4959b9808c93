# `forget` missed a kept backup whose collection had since got a new UUID and a new name

Found by a model that wrote none of the code.

- **How it showed.** After `movePrimary` or a reshard, and a rename, had both left the log, the erasure did not name the kept backup's collection.
- **Cause.** Below the floor, collections are related only by a UUID or a name that they share.
- **Fix.** In a store with a keep policy, each log holder copies its group's renames to the control tables once an hour, or four times in a shorter `--retain`, and `NameHolders` counts them as sightings.
  A collection whose creation is not in the log now continues only the last holder of its name. Otherwise two that were renamed from one scratch name would have been related.
- **Tests.** `NameHoldersTest.aRecordedRenameLeadsToAKeptBackupButNotToTheNamesNextUser`, `RenameRecorderTest`.
- **Cost.** A few small reads an hour for each group, and the catalog changes of the whole log once when an agent first holds it.
