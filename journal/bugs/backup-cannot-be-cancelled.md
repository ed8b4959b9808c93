# A backup kept the lock for as long as its store was away

Found by a model that wrote none of the code.

- **How it showed.** `cancel` failed, and the restore from the second store was refused as a conflict.
- **Cause.** Every way to end a backup began by writing its outcome to the store.
- **Fix.** Without the store, the lock row is deleted by compare-and-set. A leader needs that row to publish its cut, so a backup that had none has failed for good. Otherwise the lock is freed and the store decides later. A backup that nobody can lead ends this way after 30 minutes.
- **Test.** `BackupEndingTest`, `StoreOutageIT.cancelFreesTheLockWhileTheStoreIsAway`.

A store that hangs, and does not refuse, still held `cancel` for 2 minutes. It now gets 25 s.

Recording "failed" at once in every case is wrong: a leader's "done" may be on its way to the store.

The simulation still took "has ended" to mean "has a result". It first met an abandoned backup much later, in seed 600 of the restores, and called the next operation's lock a violation.
`OneOperationAtATime` now accepts a backup that is on record as abandoned, and in return requires that it is done only at a time that it published under the lock.
