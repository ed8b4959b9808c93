# `status` called the time between two kept backups a gap in the log

Found by a model that wrote none of the code.

- **How it showed.** With a `--retain` under a day and a shard removed, `status` warned of "A gap in the log" from one kept backup to the next.
- **Cause.** It took any two restorable spans with an epoch's end between them for a gap. A kept backup is a span of one time, around which the log has only expired.
- **Fix.** `monitor/Attention` leaves those spans out.
- **Test.** `StatusScreenTest.theExpiredTimesBetweenKeptBackupsAreNoGap`.
