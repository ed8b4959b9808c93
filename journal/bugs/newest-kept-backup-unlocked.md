# The newest kept backup was never locked

**How it showed.** A model that wrote none of the code took one backup with `--keep 7y` under `--lock kept`, and no later one. Long after `--retain`, nothing of it was locked, `status` had no finding, and a wipe of the bucket removed it.

**Cause.** Only a kept backup's own bases are locked. A backup got those when the floor was about to pass it, and the floor never passes the newest good backup. With a monthly schedule, or with failing backups, the bucket's default lock ran out first.

**Fix.** Under `--lock kept` a backup is chosen by its age alone, wherever the floor or a pin stands. Without locks it still waits for the floor, as the log gives that time for less.
That alone would have left the bytes locked and unreadable, as readers looked among kept backups only below the floor. They now also do so where a group's whole log is gone.

**Test.** `LockedBackupIT.whatIsLockedRestoresItsBackupAlone` now waits for the lock before it takes a second backup. `HeldBackupTest` reads such a backup from a store that has lost its log.
