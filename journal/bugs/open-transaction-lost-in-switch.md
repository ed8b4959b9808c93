# A partial restore discarded an open transaction's writes

Found by a model that wrote none of the code.

- **How it showed.** The rename waited for a client's transaction, which committed into the collection that was then dropped. No restorable time had it.
- **Cause.** Only the oplog was asked whether clients were at work.
- **Fix.** The primaries' `lockInfo` is asked first, and a transaction with a lock in the scope makes the restore block writes. `currentOp` names no collection for an idle transaction. One that has only read counts too, as its locks are the same.
- **Test.** `PartialSwitchIT.aTransactionThatIsOpenBeforeTheSwitchCannotCommitInIt`.
