# `status` took a wiped store for a new one

Suspected by a model that wrote none of the code.

- **How it showed.** With the store's folder moved away under a running agent, `status` and `doctor` only warned that nothing could be restored yet.
- **Cause.** They went by the store alone.
- **Fix.** A store with no backups is a problem if the cluster's last operation was a backup that is done, and it has not moved since.
- **Test.** `StatusScreenTest.aStoreThatHasLostItsBackupsIsAProblem`.
- **Limit.** The next backup starts the history again, and the finding goes.
