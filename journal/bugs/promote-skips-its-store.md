# `promote --users --store` succeeded, and backed nothing up

Found by a model that wrote none of the code.

- **How it showed.** The promotion exited with 0, and no backup of the promoted cluster followed.
- **Cause.** The command ran `init` last, with a login that `--users` had just removed, and ignored its failure. A mistyped bucket or Ctrl-C did the same.
- **Fix.** `PromotedBackups` runs `init` first, so a bad store refuses the promotion. It then sets the last tick back. The agents of any release make up a missed tick as soon as the standby has ended.
  A promotion that is refused or fails takes the settings back.
- **What that broke.** After an interrupted command the store stayed saved, and another was refused, as no store may change during an operation. A standby uses no store of its own, so it now stands in for the `MoveLock`.
  Its lock is released only after the settings are rewritten, so a paused `init` cannot move the store under the first backup (`MoveLockTest`).
- **Test.** `StandbyUsersIT`.
