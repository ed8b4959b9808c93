# A pattern was refused over a collection that the span never wrote

Found by a model that wrote none of the code.

- **How it showed.** A later `$out` to a report stopped the undo of its whole database.
- **Cause.** Only capped collections and time series counted as unfit.
- **Fix.** So does one that has been dropped, renamed or replaced since. If the span wrote it, the refusal names `--except`.
- **Test.** `TenantUndoIT`.
