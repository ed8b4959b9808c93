# `forget` erased a document of an earlier collection with the same name

Found by a model that wrote none of the code. It came in with the fix for [a kept backup that `forget` missed](forget-misses-kept-backup.md).

- **How it showed.** A kept backup had `shop.import`, which was then dropped. An unrelated `shop.import` was later renamed to `shop.leads`. Once the log had lost all that, `forget shop.leads` took the same id out of the kept backup.
- **Cause.** Only renames were recorded, so a name that was used again looked like `movePrimary`.
- **Fix.** Creations and drops are recorded too. A collection does not continue one that was dropped before it began.
- **Tests.** `NameHoldersTest.recordedCreationsAndDropsTellAMovedCollectionFromANameThatIsUsedAgain`, `RenameRecorderTest.soIsADrop`.

Asking for proof of the move, a drop after the creation, was the first idea. But a shard is often removed right after `movePrimary`, before its hourly record, and the erased document would then have stayed.
