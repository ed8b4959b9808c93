# A late member stayed down once its store was gone

Found by a model that wrote none of the code, before any release had it.

- **How it showed.** A restore left a member late, the cluster moved to another store, and the old bucket was deleted. The member exited at each start, while its build waited for that bucket.
- **Cause.** A build waits for its store without a limit, which the restore's holder sets. A late member has no holder.
- **Fix.** After the same 30 minutes it gives its files up and is synced afresh. It goes on waiting while its group cannot commit a write, as its files are then the only way back.
- **Test.** `MemberStepsTest.aLateMemberGivesUpALostStoreOnlyIfItCanBeSyncedAfresh`.
- **The same kind.** `uninstall` would have removed a late member's rows and left it down. It now refuses (`RoutineChangesIT`).

## It did not follow the move

- **How it showed.** The new store had all that the member needed, and it was synced afresh all the same. An old store that was emptied, and not deleted, crashed each build with "a bug in Cutline".
- **Cause.** The build's request is fixed once, with its address. `copy` carries no pins either.
- **Fix.** `LateBuild` lists the stores that the cluster has had since, and the member builds from the latest that has not failed it. Its saved progress stays, and its digest is compared as ever.
  `LateMemberWatch` pins its time in the new store within seconds. A store that lacks the groups is a refusal, and the member keeps trying while its group cannot commit.
- **Wrong guess.** That the new address is enough. A move to an empty store leaves the restored time only in the old one.
- **Test.** `MemberStepsTest.aLateMemberBuildsFromWhereTheStoreHasMoved` and the four after it.
