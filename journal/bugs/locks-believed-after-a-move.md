# After a move to another server, kept backups were never locked

**How it showed.** A model that wrote none of the code copied a store to the same bucket and prefix on a second MinIO, and moved the cluster there. `status` showed the old locks, and a wipe left nothing.

**Cause.** The note of what is locked belonged to a bucket and prefix, whatever the endpoint, and no lock was ever read back.

**Fix.** At another endpoint every noted lock is in doubt, so `status` does not show it, and the agents lock it all again. The dates stay for `forget`, as that may be another name for the same server.
A bucket can also be filled anew at the same address, so each round reads back the lock of one manifest of each backup. That is 115 requests every few minutes with the manual's policy.

**Test.** `KeptLocksTest` has the endpoint. `LockedBackupIT.whatIsLockedRestoresItsBackupAlone` writes a backup's objects again, with no lock, and waits for the agents to lock them.
