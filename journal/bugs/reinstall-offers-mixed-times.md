# After `uninstall`, a copy offered the times inside a restore

Found by a model that wrote none of the code.

- **How it showed.** A copy was made before a restore. After `uninstall` and an `init` on that copy, its log went on through the oplog, and `export` at a time in the switch gave one collection restored and two not.
- **Cause.** The dirty spans reach a store from the cluster's row, which had been dropped.
- **Fix.** The leading group's log breaks at an oplog entry that records a restore which the row no longer has. The next backup copies that group.
- **Not chosen.** Reading the spans out of the oplog would mean folding that row's updates.
- **Erasures.** Those too reach a copy from the dropped tables. So `uninstall` is refused while a copy that `status` shows ends before a `forget`.
- **Left.** No command brings erasures to a store that the cluster has left or loaded from, so a refusal would have no way out. An untracked copy is unknown, and a copy's report does not tell which withdrawals it has.
- **Test.** `LostRestoresTest` and `RoutineChangesIT.uninstallingWaitsForACopyToGetTheErasures`. `StoreRecordsTest` has the expected failure.
- **A slow clock.** A second model typed `forget` on a host whose clock was behind, and `uninstall` then took an older copy for up to date. The copy's end is now also compared with the erasure's cluster time. `StoreRecordsTest` shows it.
