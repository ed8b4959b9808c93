# A backup beside a healthy restore was told to accept a mixed state

Found by a model that wrote none of the code.

- **How it showed.** During a restore's switch, `backup` was refused with the advice to run `accept-dirty`, and `--wait-for-lock` did not wait. `undo` had the same check in other words.
- **Cause.** Both read the dirty mark before the lock, and a running restore sets that mark too.
- **Fix.** One check, `Control.requireClean`, gives the ordinary conflict while a restore holds the lock. It then reads the mark again, as the restore may have ended between the two reads.
- **Test.** `ControlTest`.
