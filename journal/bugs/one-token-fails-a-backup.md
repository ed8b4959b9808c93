# One shard's expired token failed a backup

Found by a model that wrote none of the code.

- **How it showed.** The backup failed after 35 s, although it waits 30 minutes when every token has expired.
- **Cause.** A watcher excused a group only if the store refused the watcher too.
- **Fix.** `StoreWaits` gives the same 30 minutes to a group whose agents blame the store.
- **Test.** `StoreWaitsTest`.
