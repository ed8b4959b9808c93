# A short store outage left the cluster dirty and blocked

Found by a model that wrote none of the code.

- **How it showed.** The store went away for a minute during a switch or a rewrite. The restore failed after 47 s, and writes stayed blocked.
- **Cause.** Only a restore that was preparing waited for the store, on the reasoning that a later one may be blocking writes. But failing after the first live change lifts nothing. And a load's switch read the store.
- **Fix.** Deferred indexes, TTL pauses, scripts and accounts are read before the block. A restore that has begun waits 30 minutes for the store in every phase, and after its first live change for the log too. Attempts too short for the leader to see count as attending to a shard.
- **Wrong guess.** The deferred indexes looked like the only read, as theirs was the first to fail. The test found the next.
- **Cost.** If the store is gone for good in a rewrite, the next restore can begin only after those 30 minutes.
- **Test.** `RestoreEndsIT.aLoadsSwitchNeedsNoStore`, and the test after it.
