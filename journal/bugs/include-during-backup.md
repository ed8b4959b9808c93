# A backup lacked a collection that was included while it ran, and did not say so

Found by a model that wrote none of the code, by running `init --include` after the collection's shard had finished its part.

**Cause.** Only groups that were still copying read the list again, and the outcome named what the list held at the end.

**Fix.** Each part records the list's version. The leader reopens those of an earlier one, and names the omissions from the very list that it compared.

**Test.** `BackupJobTest`.
