# Erased bytes outlasted the printed date

Found by a model that wrote none of the code.

- **How it showed.** With weekly backups and `--retain 2d`, the document was still stored at the date that `forget` had printed. In a copy, the id stayed for ever once its shard had been removed.
- **Cause.** The floor never passes the last backup, but the date knew no schedule. And the sweep spared the next link that it listed after a tail, which in a copy is the tail of the run before, however old. A link names the first and last id of its runs.
- **Fix.** The date counts from the first scheduled backup after the retention. The sweep spares only the link just before a tail.
- **A removed shard** kept the bytes for up to one more `--retain`, as nobody folded or swept it until its whole log had expired. The leading group now merges its log, writes its bases and sweeps it. It measures the window by the cluster's present: by the shard's own end the window shrinks, and each halving would cost a base.
- **Test.** `ErasureDeadlineTest`, and `StoreCopyTest.theTailOfAnEarlierRunIsNotKeptAsAStandIn`.
