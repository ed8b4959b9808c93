# An upgrade, one agent at a time, deleted a shard's only bases

Found by a model that wrote none of the code.

- **How it showed.** Release 0.2.0 had folded a base while a full backup ran. The floor passed it while the config group's agent was upgraded and the shard's was not. `list` then offered no time, and once the shard's agent was upgraded all earlier history was gone.
- **Cause.** Each release let go of what the other needed. The old compactor kept the folded base and expired the copy's log. `Lines` let that useless copy overrule the folded base, so the new compactor dropped it.
- **Fix.** A copy whose log has expired overrules nothing, just as if the ledger had dropped it.
- **Test.** `LinesTest.anImageWhoseLogAnEarlierReleaseExpiredOverrulesNothing`.
- **Not chosen.** Giving the folded base the copy's line, which would offer times again that were withdrawn as wrong.
