# After `--users` into a new cluster, no member could sync

Found by a model that wrote none of the code.

- **How it showed.** After a restore or a promotion with `--users` into a new cluster, an empty member could not join that group.
- **Cause.** Cutline writes `admin.system.users` itself. The server's own commands also put `authSchema` into `admin.system.version`, and on 7.0 and 8.0 initial sync refuses users without it. 8.3 has no such document.
- **Fix.** `Accounts` first sends `dropAllRolesFromDatabase` for a random name, so the server writes whatever its version needs.
- **Not chosen.** Inserting the document takes a privilege that the agents of existing clusters lack.
- **Test.** `StandbyNamesIT.anEmptyMemberCanSyncTheUsersThatAPromotionBrought`.
