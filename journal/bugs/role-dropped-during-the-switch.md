# A client's `dropRole` during the switch left the cluster mixed and blocked

Found by a model that wrote none of the code.

- **How it showed.** `restore --users` failed with "applyOps had one or more errors", with 139 of 600 roles restored.
- **Cause.** `SmallTable` chose between inserting and replacing from an earlier read, and the server refuses to replace a document that has gone.
- **Fix.** After a refusal it reads again, and starts over if any document has gone.
- **Test.** `SmallTableIT.aClientMayDeleteWhatIsAboutToBeReplacedOrDeleted`.
