# A deleted backup counted as lost

Found by a model that wrote none of the code.

- **How it showed.** Release 0.3.0's `delete` removed a `--keep` backup near the floor. `status` then said for good that the store had lost backups.
- **Cause.** That command, like `delete --from`, does not tell the cluster. The [comparison](../done-backups.md) sees a deletion only while the backup's time is above the floor, and ran on a timer of its own.
- **Fix.** The agents and `prune` also compare just before they raise the floor, within the same change of the ledger.
- **Cost.** One more comparison for each rise. The floor waits while the control tables cannot be read.
- **Test.** `DoneBackupsTest.norIsItLostIfTheFloorPassesItAtOnce`.
