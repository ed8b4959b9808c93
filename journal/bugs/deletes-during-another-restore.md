# `undo --deletes` passed over what was deleted during a restore of something else

Found by a model that wrote none of the code. It was never released.

- **How it showed.** A job deleted orders while `restore --only other.c` ran. The undo was done with no conflict, and 54 of 293 orders stayed deleted.
- **Cause.** What a restore removed is meant to stay away, and any write inside a dirty span passed for the restore's. A span has no scope.
- **Fix.** A partial restore's undo point has its scope, and now names its span. A span counts only for what that covers, or for everything if it has no such point. The cluster keeps the last 200.
- **A wrong guess.** The first fix looked for a point inside the span. Its unit test passed and the real case did not: the point comes just before.
- **Test.** `SurveyBasisTest`.
