# The undo that `restore --except` printed was refused

Found by a model that wrote none of the code.

- **How it showed.** The exception existed at the restored time and was to stay away. At the undo's time it matched nothing.
- **Cause.** The guard against a mistyped exception did not ask the undo point.
- **Fix.** The exceptions of the restore that is being undone need no match.
- **Test.** `DrillIT.aRestoreWhoseExceptionStaysAwayIsUndoneAsItSays`.
