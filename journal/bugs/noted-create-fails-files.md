# A create that was noted and never sent failed a restore by files

Known when it was written, and listed by a model that wrote none of the code.

- **How it showed.** A shard gave up its files, and its holder died between noting a `create` and sending it. The successor failed the restore.
- **Cause.** A late create would give the live collection its staging name again, and nothing showed that this one could not arrive.
- **Fix.** Each goes over a `PinnedConnection`, whose name is in the note. The successor goes on once the member lists no such connection, and waits up to 10 minutes for that.
- **Cost.** One connection and login for each collection that is emptied.
- **A frozen holder** keeps its connection, and the server has no command to close it. So it is [killed](frozen-sender-holds-up-a-standby.md) after one lease term.
- **Left.** A frozen holder outside Linux, or as a container's first process. A member that stays out of reach cannot be asked. `status` says what to restart.
- **Test.** `StagingResetIT.aSuccessorCreatesWhatWasNotedAndNeverSent`, `aHolderThatFreezesThereIsKilledAndSoLosesItsConnection`, and the expected failure after it.
