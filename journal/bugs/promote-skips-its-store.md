# `promote --users --store` succeeded, and backed nothing up

Found by a model that wrote none of the code.

- **Cause.** The command ran `init` last, with a login that `--users` had just removed, and ignored its failure. A mistyped bucket or Ctrl-C did the same.
- **Fix.** `PromotedBackups` runs `init` first, so a bad store refuses the promotion. It then sets the last tick back. The agents of any release make up a missed tick as soon as the standby has ended.
  A promotion that is refused or fails takes the settings back.
- **Left.** If the command is interrupted and its promotion is then cancelled, the store stays saved, and another is refused until the promotion. That has an expected failure.
- **Test.** `StandbyUsersIT`.
