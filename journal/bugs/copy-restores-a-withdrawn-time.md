# `restore --from` a copy restored a time that the cluster had withdrawn

Found by a model that wrote none of the code.

- **How it showed.** Wrong times were withdrawn, and the store failed before the next `copy`. A restore from the copy said done, with a wrong document.
- **Cause.** A reader knew only the withdrawals of the store that it opened. Only a restore asked the cluster, and only for erasures.
- **Fix.** A reader with a cluster opens a `HeedingStore`, which adds the cluster's withdrawals and erasures to every view. The cluster also keeps the withdrawals that have expired
  in its own store, since one that it has left has those times for good.
- **Not chosen.** Passing them to each view. Dozens of places take a new view of a store, and one that forgot would be wrong in silence.
- **Wrong guess.** At first nothing could clear what only the cluster still had, and `status` advised withdrawing a damaged kept backup, which barred its sound copy. `--reverse` now changes the cluster's rows too.
- **Left.** `--from` must work when the cluster is lost. If that does not answer, a command that only reads says so and goes on.
- **Test.** `StoreRecordsTest`, and `WithdrawIT.aCopyFromBeforeAWithdrawalIsReadAsTheClusterHasDecided`.
