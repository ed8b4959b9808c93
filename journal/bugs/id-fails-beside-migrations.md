# `restore --id` could fail beside migrations

Found by a model that wrote none of the code.

- **How it showed.** Beside one chunk move after another it took 83 s. With the errors of a migration planted, it failed after 17 tries in 2 minutes, with nothing changed.
- **Cause.** Only a write conflict was tried again at once. A migration's error ended the leader's attempt, and the next had to wait and plan anew.
- **Fix.** Stale routing and an unavailable snapshot count as conflicts too.
- **Test.** `PartialSwitchIT.aRestoreOfOneDocumentOutlastsMigrations`.
