# An agent whose password had changed could not say so

`AgentFaultsIT.aChangedPasswordIsCalledAFailedLogin` failed by chance, twice, on a busy machine. `status` never named the failed login.

**Cause.** Open connections outlive a changed password, and the heartbeat relied on that. But it shared its client with every job. When two calls overlapped, the driver opened another connection.
That login was refused, and the driver then closed all of the client's connections. From then on no heartbeat could be sent. A busy machine only made calls overlap more often.

**Wrong guess.** We took the first failure for a rare effect of load, and listed it without a fix. It failed the very next full run.

**Fix.** The heartbeat has a client of its own. One thread uses it, so it never needs a second connection. That costs each agent one connection to the config primary, and the driver's two watching connections to each config member.
A refused login in any periodic task also makes the agent check itself within 2 s, where it could take a minute.

No agent can report once that one connection is lost too, as after an election. `status` then shows it as missing, and its log and `/health` name the cause.

**Test.** `AgentFaultsIT.aChangedPasswordIsReportedThoughNoJobCanReachTheClusterAnyMore` cuts one of the jobs' connections, and failed without the fix.
