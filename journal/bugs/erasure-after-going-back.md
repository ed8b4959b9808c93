# A `forget` given after going back to 0.2.0 was lost by a later move

Found by a model that wrote none of the code.

- **How it showed.** Upgrade, go back, `forget`, upgrade again, and fall back on a copy from before the `forget`: `get` gave the document.
- **Cause.** `ClusterErasures.adoptOnce` found the row of the first upgrade.
- **Fix.** An agent whose host's last heartbeat is from that release asks the log's holder to copy all of the store's erasures. That also takes in what the old command recorded during a rolling upgrade.
- **Test.** `StoreRecordsTest.soAreThoseFromAfterGoingBackToThatRelease`.
- **Cost.** One that was forged before that upgrade is adopted too.
- **Not chosen.** Deleting the row: a holder that was upgraded earlier has stopped reading it.
