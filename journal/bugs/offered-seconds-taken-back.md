# A slow write took back seconds that were on offer

Found by a model that wrote none of the code.

- **How it showed.** One write of a partial restore's leader to the store took 7 s, just before the switch. Times that `list` had shown meanwhile then left the window.
- **Cause.** The leader took the time, told the store of the dirty span, and only then wrote the row that the log heeds.
- **Fix.** The row comes first.
- **The same kind.** [A leader that was paused](paused-leader-takes-seconds-back.md) between taking the time and writing the row lost those seconds too.
- **Test.** `BlockedWritesTest.theLogsHearOfADirtySpanBeforeTheStoreDoes`.
