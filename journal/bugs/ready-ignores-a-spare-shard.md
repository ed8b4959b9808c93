# A standby was ready while its promotion would wait for a spare shard

Found by a model that wrote none of the code, by reading.

- **How it showed.** A spare shard lost its agents. `status` and the alert said ready, and `promote` would wait without naming that shard.
- **Cause.** A promotion waits for every shard that has had a holder, since a client may have left something there. The status read only the shards that mirror one of the source's.
- **Fix.** The status reads every holder's lease, and names a spare shard that has no agent or keeps failing. So does the promotion's progress line. A removed shard does not count.
- **Test.** `StandbyChangesIT.itIsNotReadyWhileAPromotionWouldWaitForASpareShard`.
