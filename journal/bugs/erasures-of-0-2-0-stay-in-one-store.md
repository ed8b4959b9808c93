# A move lost the erasures that release 0.2.0 had recorded

Suspected by a model that wrote none of the code, and confirmed by reading it.

- **How it would show.** After an upgrade and a move to an older copy, or with the bucket put back, an erased document comes back.
- **Cause.** Agents copy an erasure to the control tables only when `forget` asks, so that none forged with the store's credentials follows the cluster. Release 0.2.0 did not ask.
- **Fix.** `ClusterErasures.adoptOnce` copies what the store has when this release first holds the log, and a row records that.
- **Test.** `StoreRecordsTest.thoseThatAnEarlierReleaseLeftInTheStoreAreKeptTooButNoLaterOneUnasked`.
- **Cost.** One that was forged before the upgrade is adopted too. One that the old command records after it is not, so upgrade the command.
