# The ids of `restore --id` stayed in the control tables

Suspected by a model that wrote none of the code, and then reproduced by the test.

- **How it showed.** `admin.cutline.state`, which the `operator` role reads, had the ids until the next restore, also after `forget`.
- **Cause.** The restore's state row is never deleted, and holds the request.
- **Fix.** The ids are dropped when the restore ends. Agents also drop those that an earlier release left.
- **Test.** `KeptOutIT.theIdsOfARestoreLeaveTheControlTables`.
- **What is left.** A refusal that quotes an id stays in the restore's result and in the events.
