# A destroyed kept backup fired no alert, and a wiped store turned green

Found by a model that wrote none of the code.

- **How it showed.** An object of a kept backup went, and no gauge changed. After a wipe, the next scheduled backup left `status` with nothing to report.
- **Cause.** The gauge counted only withdrawals that ask for an image. A wipe was known only by an empty ledger.
- **Fix.** The cluster [knows which backups the store must have](../done-backups.md). `status` and `CutlineBackupLost` report a loss until an operator accepts it.
- **Test.** `LossesTest` and `DoneBackupsTest.aWipeIsALossUntilAnOperatorAcceptsIt`.
