# A done backup lacked an index from a rolling build

Found by a model that wrote none of the code.

- **How it showed.** A rolling build ended on one shard while a full backup still copied another, or just before a backup whose log was far behind. That backup restored without the unique index, and the next one withdrew only the times after it.
- **Cause.** Each group compared its catalog once, as its part began, and went on if no member still had a snapshot of the log's end.
- **Fix.** The leader compares every group again at the cut. Where no snapshot is that old, it lists the member's newest catalog first and waits for the log to get there. A comparison that cannot be made fails the attempt. So a done backup is a good time to withdraw from.
- **Wrong guess.** I kept the rule that a difference takes two members. A model that wrote none of the code then showed that every backup failed in a group with one delayed member and one down. The only member that answers now counts.
- **Not chosen.** Reopening each part after the cut would spread the work, but costs a second round of leases in every backup, and the last release's agents would not compare.
- **Cost.** The leader reads each catalog from the store and from one member, four groups at a time.
- **Left.** Backups of 0.3.0 were not compared at their cut.
- **Test.** `BackupJobTest.aCatalogThatDiffersOnlyAtTheCutHasItsGroupCopiedBeforeTheBackupIsDone`, and `WitnessesTest`.
