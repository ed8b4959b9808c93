# The printed undo time lacked a late change to a user or a role

Found by a model that wrote none of the code.

- **How it showed.** A client dropped one user and made another while `restore --users` had writes blocked. The restore overwrote both changes, and promised an undo, which lacked them too.
- **Cause.** The block does not cover accounts, and nothing searched for changes to them, as [for zones](undo-time-loses-zones.md).
- **Fix.** With `--users`, `AccountChanges` searches the leading group's oplog. The restore writes each account once, so two different writes to one deny the exact undo.
  A client that changes one account twice just after the restore's own write is taken for the same, which errs on the safe side.
- **Test.** `PlanAndUndoIT.anAccountThatIsDroppedDuringTheSwitchDeniesTheUndo`.
