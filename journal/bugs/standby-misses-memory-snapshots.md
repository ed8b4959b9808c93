# A standby missed memory snapshots that went back with the bucket

Known as a limit of [the design](../standby-history.md), and counted as a bug by a model that wrote none of the code. A promotion could give a mixture of two histories.

- **Cause.** Once compaction had deleted the link that a mirror had seen, only the election term vouched for the log. Memory snapshots go on within their term.
- **Fix.** The position also has the `LastChange` of the log up to its time, saved before any write. When the link is gone, the log must still end with that change there.
  Otherwise `CopyProof` compares every copy with the store. The same check serves when the log no longer lists the term, which used to force a load.
- **Wrong guess.** That an idle shard or a seed has no such change. It is read from the store, whether or not it was applied, and the layers record the last one that expired.
- **Cost.** Each step reads the newest run once more. That was not measured. A position that 0.3.0 saved is covered from its next step on.
- **Tests.** `LastChangeTest`, and `StandbyFaultsIT.itIsNotPromotedWithWhatAnotherHistoryGaveWithinOneTerm`, which edits the standby to stand for the lost history. No real memory snapshot was taken.
