# Falling back on a copy stripped `--keep` and `--label`

Found by a model that wrote none of the code.

- **How it showed.** `copy` ran during a held backup, and the cluster moved to that copy. The backup was listed with no hold, and expired.
- **Cause.** Only the store had the hold. The outcome was rebuilt from the result, which has none.
- **Fix.** The cluster [notes held backups](../done-backups.md), and enters them in any store whose log has their time, also those that began after the last run.
- **Wrong guess.** I first read those notes before every outcome. An agent that cannot reach the config group could then fail no backup. A mutant that the simulation stopped catching showed it.
- **Test.** `DoneBackupsTest.aStoreThatLacksAHeldBackupGetsItBeforeTheNextAndKeepsIt`.
