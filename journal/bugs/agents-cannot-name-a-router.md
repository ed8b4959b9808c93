# `accept-dirty` could not lift the write block

Found by a model that wrote none of the code.

- **How it showed.** Where a router's host name was not in its certificate, restores worked, but `accept-dirty` and `resume-ttl` failed and writes stayed blocked.
- **Cause.** Only a restore's request carried the address that the command had used. Everything else tried the names that routers report.
- **Fix.** Those three commands record their router's address in a control row, which `Cluster.router` consults for every caller.
- **Test.** `RoutersIT.anAgentFindsTheRouterThatACommandUsedThoughNoneReportsAUsableName`.
