# `delete` destroyed backups whose times were withdrawn

Found by a model that wrote none of the code, after withdrawing one collection between two full backups. Deleting the first took the hourly backups with it, and reported no second lost.

**Cause.** Dependents and losses were worked out from the whole cluster's window, which lacks every withdrawn time.

**Fix.** They are also worked out from all that is stored. The command prints the deletion's own plan, where it used to compute a second one.

**Test.** `LinesTest.aBackupWhoseTimeIsWithdrawnStillDependsOnItsImage`.
