# `copy` onto the store itself said done

Found by a model that wrote none of the code.

- **How it showed.** With another spelling of the endpoint, `status` showed a current copy that did not exist.
- **Cause.** Addresses were compared as text, and a store passes for an earlier state of itself.
- **Fix.** Before its first write to a store, a run leaves a probe there and looks for it in the source.
- **Later.** A refused `file://` address of the directory server's own folder left `.cutline` there, as a folder is marked before it can be probed. A new mark is now taken back if the probe fails.
- **Test.** `StoreCopyTest.aStoreIsNoCopyOfItself` and `SafeDefaultsIT.aCopyToTheStoresOwnFolderLeavesNothingInIt`.
