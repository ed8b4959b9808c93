# A promotion stalled after a config secondary was cut off

Found by a model that wrote none of the code.

- **How it showed.** After four minutes the promotion was still "proving", with writes blocked and too late to cancel.
- **Cause.** The same as [in a load](cut-off-config-member-stalls-load.md): routing tables were read from that member.
- **Fix.** A standby's holders run the restore's watch, also while they follow.
- **Wrong guess.** That starting the watch was enough. Agents ended a member's maintenance only in a cluster that had had a restore. Now they also do in one that has been a standby.
- **Test.** `StandbyConfigMemberIT`.
