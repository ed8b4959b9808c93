# `restore --from` planned from one store and loaded another

Found by a model that wrote none of the code.

- **How it showed.** The command had production's Azure account, and staging's agents had their own, with the same container and prefix. Staging got its own backup, and the result was done.
- **Cause.** A request carried an address, and each host completed it from its own settings.
- **Fix.** The command adds [landmarks](../store-identity.md) to the address of a restore or a standby. `Stores.open` refuses a store that lacks one.
- **Test.** `SameStoreTest`.
- **Later.** A copy made with `cp` has the same landmarks, so a restore missed the erasures made since if every agent saw an old one. A restore's address now also names the last erasure of its time. The command itself heeds the withdrawals.
