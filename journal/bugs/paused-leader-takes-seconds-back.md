# A restore's paused leader took offered seconds back

Found by a model that wrote none of the code.

- **How it showed.** The leader read the time, was paused, and then began the dirty span at that time. The log had offered later seconds meanwhile.
- **Cause.** Nothing stopped the logs between the reading of that time and the row.
- **Fix.** Once the cluster's row has stopped the logs, the leader reads the time again, proves by a write that it still leads, and begins the store's span there.
- **Wrong guess.** I moved the row's span too. The log then met an oplog entry of that row from before any span, took it for an uninstalled restore, and made a gap. `StuckTransactionIT` showed it. So a store that learns of the span only from the row, after a move, has the earlier start.
- **Cost.** One more write to the control tables under the block.
- **Test.** `TargetArchiveTest.whatWasOfferedWhileALeaderWasPausedStaysOnOffer`.
