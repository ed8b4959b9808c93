# A late member stayed down once its store was gone

Found by a model that wrote none of the code, before any release had it.

- **How it showed.** A restore left a member late, the cluster moved to another store, and the old bucket was deleted. The member exited at each start, while its build waited for that bucket.
- **Cause.** A build waits for its store without a limit, which the restore's holder sets. A late member has no holder.
- **Fix.** After the same 30 minutes it gives its files up and is synced afresh. It goes on waiting while its group cannot commit a write, as its files are then the only way back.
- **Test.** `MemberStepsTest.aLateMemberGivesUpALostStoreOnlyIfItCanBeSyncedAfresh`.
- **The same kind.** `uninstall` would have removed a late member's rows and left it down. It now refuses (`RoutineChangesIT`).
