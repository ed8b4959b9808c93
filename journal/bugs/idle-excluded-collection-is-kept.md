# An idle excluded collection went into later kept backups

Found by a model that wrote none of the code.

- **How it showed.** A backup said "Not in the backup", and its kept base held those documents for years.
- **Cause.** Only a write that was left out, or a copy from the database, marked a collection as excluded.
- **Fix.** The log's holder marks the unmarked ones when it starts and when the list changes. It takes their names from the stored catalog: live names would be wrong for a backlog in which a collection is renamed.
- **Test.** `KeptOutIT.aCollectionThatGetsNoMoreWritesIsNotInLaterBackups`.
