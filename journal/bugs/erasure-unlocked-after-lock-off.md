# After `--lock off`, a wipe brought an erased document back

**How it showed.** A model that wrote none of the code locked a backup for seven years, gave `init --lock off`, forgot a document and wiped the bucket. `get --from` then gave the document.
`status` had stopped showing the lock, and `list` said of the wiped store that nothing could be restored.

**Cause.** The agents locked erasures and the other records by the present policy. But a backup's lock outlasts `--lock off`, a shorter policy and a `delete`.

**Fix.** The records are locked for as long as any noted lock runs, and `status` shows those locks whatever the setting. `list`, `verify` and `copy` count the kept backups of a store that has no log.
A command that is given no time is still refused there, in better words, since "latest" should never come to mean a backup of years ago.

**Test.** `LockedBackupIT.whatIsLockedRestoresItsBackupAlone` forgets one document before `--lock off` and one after it.

**Left.** With locking off, a rebuild of the config group ends this, as it loses the note. A change of endpoint does not, so on a new server with the same bucket and prefix and no Object Lock the agents keep trying in vain. Neither has a test.
