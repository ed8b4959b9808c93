# A restore that changed nothing could leave its dirty span open

Found by a model that wrote none of the code, by reading. It was not shown on real servers.

- **How it would show.** A partial restore's leader dies just after it has begun the span. Its successor meets a client's write and asks for the block, and the restore is cancelled or fails then. No later time is offered, and every backup fails.
- **Cause.** The span was given up only if the state had the block's final time, which the successor had cleared.
- **Fix.** It goes by the time at which the restore came to that phase, which is never cleared.
- **Test.** `StateTest.aFailureBeforeTheFirstChangeLeavesNoSpanOpen`.
