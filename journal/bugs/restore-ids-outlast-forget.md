# The ids of `restore --id` stayed in the control tables

Suspected by a model that wrote none of the code, and then reproduced by the test.

- **How it showed.** `admin.cutline.state`, which the `operator` role reads, had the ids until the next restore, also after `forget`.
- **Cause.** The restore's state row is never deleted, and holds the request. The point from which to undo it lists them too.
- **Fix.** The state row loses them when the restore ends, also if an earlier release left them. `forget` takes its own ids out of the `UndoPoint`s.
- **Wrong guess.** That the state row was the only place.
- **Test.** `KeptOutIT.theIdsOfARestoreLeaveTheControlTables`.
