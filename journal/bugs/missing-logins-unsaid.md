# A rebuilt cluster lacked the application's logins, and nothing said so

Found by a model that wrote none of the code.

- **How it showed.** A restore into a new cluster was done, and the application could not log in.
- **Cause.** Only `--users` restores logins, and only then did the plan look at them.
- **Fix.** For a whole restore, or one from another store, the plan and the result name the logins of that time which the target lacks. Those with only Cutline's roles are
  left out. An operator's login may not list the target's users, so on a target without a store its plan names them all; the result, which an agent writes, is exact.
- **Rejected.** Restoring logins by default: a staging cluster would get production's passwords, and the agents would need the right to make users.
- **Test.** `PlanAndUndoIT.aRebuiltClusterIsToldWhichLoginsItLacks`.
