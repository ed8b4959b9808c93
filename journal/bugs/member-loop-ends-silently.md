# A member's loop could end without a word

Found by a model that wrote none of the code.

- **How it showed.** Once, after a partition, a member's files loop logged nothing for 2 minutes, and the restore went on without it. That did not repeat, so this cause is likely and not proved.
- **Cause.** Any `CancellationException` was taken for the agent's own stop, and the thread interrupted itself.
- **Fix.** One that comes with no interrupt is a failure like any other, in every loop of the agent. The member's loop ends only when the agent closes it.
- **Test.** `RecurringFailuresTest.workThatWasCancelledElsewhereIsAFailureAndDoesNotEndTheCaller`.
