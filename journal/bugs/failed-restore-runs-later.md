# A restore that reported failure ran afterwards

Found by a model that wrote none of the code.

- **How it showed.** With the config group's majority 35 s behind, or a router frozen, `restore` exited with 1 and no id. The restore ran later, and removed writes that were acknowledged in between.
- **Cause.** One insert took the lock, and an insert succeeds whenever it arrives. A time-out ended the command like any other error.
- **Fix.** The lock is taken in [two steps](../two-step-lock.md). An error after the second has been sent gives the id and the state `unknown`. `backup` and `undo` take the same path.
- **Test.** `OrdersTest`, `MainTest`.
