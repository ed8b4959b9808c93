# Two secondaries aborted in a test of unlogged changes

Found by CI, in one run of many. The fault was in the test's set-up.

**How it showed.** `UnloggedChangesIT` waited for a withdrawal, and two of its three members refused connections.

**Cause.** The test ran each member on its own without `disableLogicalSessionCacheRefresh`, which MongoDB's steps for that ask for. Each made a `config.system.sessions` with its own UUID.
Five minutes after its start the primary wrote to its own, and both secondaries aborted with `NamespaceNotFound`. The test lasts that long only when the self-check takes its longest rest.
I first suspected a snapshot read by the agents.

**Fix.** `Standalone` in the test kit sets the parameter. No assertion changed.

**Test.** With a wait of 330 s added by hand, the test lost its secondaries before the fix and passed after it.
