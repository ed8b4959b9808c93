# The primary was not restarted last

Found by a model that wrote none of the code.

- **How it showed.** With one slow secondary there were two elections.
- **Cause.** The primary could go as soon as any member had come back.
- **Fix.** It waits until no other member is awaited.
- **Test.** `GroupFileSwapTest.thePrimaryWaitsForASlowSecondary`.
