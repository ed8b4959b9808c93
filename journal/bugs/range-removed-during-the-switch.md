# The printed undo time brought back a zone range that was removed during the switch

Found by a model that wrote none of the code, by reading.

- **How it showed.** A client removed a range while the switch was at another collection. The restore put the range back, and said that it could be undone.
- **Cause.** The restore removes ranges itself then, and the oplog does not say who did, so no removal counted.
- **Fix.** The restore first logs a no-op with the ids of the ranges that it, or its drop or rename, is about to remove. Any other removal is a client's.
- **Not covered.** Removing a range that the restore has just removed is no write, and MongoDB logs nothing. One that comes just after the no-op passes for the restore's. Both [came later](range-removed-beside-the-restore.md).
- **Cost.** A read of `config.tags` for each live collection that is dropped or renamed, and a majority write for each that has ranges.
- **Test.** `PartialSwitchIT.aRangeThatIsRemovedDuringTheSwitchDeniesTheUndo`.
