# A killed `copy` offered withdrawn times

Suspected by a model that wrote none of the code, and then reproduced by the test.

- **How it showed.** A run that stopped after the ledger left a copy which offered times that the store had withdrawn, until the next run.
- **Cause.** Only the log was thought to add times. A ledger does too, when it ends a dirty span or lists an image, and the withdrawals came after it.
- **Fix.** `EarlyWithdrawals` writes them first. If the new version also drops some, a version with both lists comes first, under the number before it.
- **Test.** `StoreCopyTest.timesThatANewLedgerAddsAreWithdrawnBeforeItComes`.
- **Not chosen.** Simply changing the order: withdrawals forget what is below the new floor, and the old ledger still offers that.
