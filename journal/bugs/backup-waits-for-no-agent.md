# `backup` waited for ever where no agent ran

Found by a model that wrote none of the code.

- **How it showed.** On a clone with no agents the command was still waiting after 217 s.
- **Cause.** Only agents ended a backup that nobody led.
- **Fix.** The command fails it after 2 minutes, if it has not begun and the leading group has no live agent. It does not write to the store for that.
- **Test.** `WaiterTest.failsABackupThatNoAgentIsThereToBegin`.
