# A shard that reached only the store hung the backup

Found by a model that wrote none of the code.

- **How it showed.** A shard was cut off from the config group. Its log went on, nobody could finish its part, and the backup never ended.
- **Cause.** A group was probed only while its log chain stood still.
- **Fix.** A shard is also probed while its part is neither held nor done, provided that the config group can commit.
- **Test.** `BackupEndingTest`, with a watcher that is itself cut off as the control.
