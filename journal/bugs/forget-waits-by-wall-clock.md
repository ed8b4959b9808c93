# `forget` did not wait for the log while cluster time was ahead

Suspected by a model that wrote none of the code.

- **How it showed.** After a fast clock, `forget` refused a document that had just been deleted, as still there. By reading, it would also have taken one that was written a moment before.
- **Cause.** It waited until the store had passed the time of day, which it had long before.
- **Fix.** It also waits for the cluster time that `listDatabases` returns, which any login may run, and which a router sends to every shard.
- **Test.** The end of `ClockJumpIT.timesOfDayAreRefusedAndNoHistoryExpires`.
