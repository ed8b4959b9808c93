# Commands that only read failed during an election

A model that wrote none of the code saw `export` and `verify` fail.

**How it showed.** With the config group's primary killed, they ended with status 1 after 5 s. So did every other command that asks the cluster where its store is, and `status` and `events`.

**Cause.** A read of the control tables has 5 s, and an election takes 10 or more. Only the commands that start an operation tried again.
`verify` also gave up on a lost connection, and on a plain replica set no command got past its first `hello`.

**Fix.** `Failovers.read` repeats a read for 25 s while a server is out of reach or has no primary. Commands find their store through it, and it covers `verify`'s reads, a filter that the server judges, and the pages of `conflicts`.
Connecting waits in the same way if a secondary answers.

**Cost.** While the config group stays down, these commands take 30 s to fail, not 5. A wrong address still takes 5.

**Tests.** `VerifyDuringDdlIT.aCommandThatReadsSitsOutAnElection`, and `SafeDefaultsIT.anOperatorsVerifyWaitsForAPrimaryAndIsToldAtOnceWhatItMayDo`.
