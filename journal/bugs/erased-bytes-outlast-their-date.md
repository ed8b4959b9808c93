# Erased bytes outlasted the printed date

Found by a model that wrote none of the code.

- **How it showed.** With weekly backups and `--retain 2d`, the document was still stored at the date that `forget` had printed. In a copy, the id stayed for ever once its shard had been removed.
- **Cause.** The floor never passes the last backup, but the date knew no schedule. And the sweep spared the next link that it listed after a tail, which in a copy is the tail of the run before, however old. A link names the first and last id of its runs.
- **Fix.** The date counts from the first scheduled backup after the retention. The sweep spares only the link just before a tail.
- **Left.** Nobody folds or sweeps a removed shard until its whole log has expired. That is a known issue.
- **Test.** `ErasureDeadlineTest`, and `StoreCopyTest.theTailOfAnEarlierRunIsNotKeptAsAStandIn`.
