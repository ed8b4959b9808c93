# After a move to another Azure account, one agent logged to the old one

Found by a model that wrote none of the code.

- **How it showed.** The blobs were copied and `init --take-over` was run, but one agent kept the old account. It wrote the log there, and a backup hung.
- **Cause.** The store's id had been copied too, so both accounts matched.
- **Fix.** A take-over gives the store one more id, and the cluster goes by that. The first stays, so that a take-over after old disks does not stop a standby.
- **Test.** `OwnerWatchTest.aTakeOverSetsTheStoreApartFromTheOneThatItWasCopiedFrom`.
