# After `uninstall`, a copy offered the times inside a restore

Found by a model that wrote none of the code.

- **How it showed.** A copy was made before a restore. After `uninstall` and an `init` on that copy, its log went on through the oplog, and `export` at a time in the switch gave one collection restored and two not.
- **Cause.** The dirty spans reach a store from the cluster's row, which had been dropped.
- **Fix.** The leading group's log breaks at an oplog entry that records a restore which the row no longer has. The next backup copies that group.
- **Not chosen.** Reading the spans out of the oplog would mean folding that row's updates.
- **Left.** Erasures and withdrawals that only the dropped tables and another store had do not reach such a copy.
- **Test.** `LostRestoresTest`.
