# `cancel` advised a whole restore to undo a partial one

Found by a model that wrote none of the code.

- **How it showed.** An operator who followed the refusal's advice lost later writes to other collections.
- **Cause.** The refusal made up its own advice, without the scope.
- **Fix.** It points to the restore's result, which has the exact way back.
- **Test.** `FailedRestoreIT.cancelWorksUntilTheFirstLiveChangeAndNotAfter`.
