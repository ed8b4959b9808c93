# A slow write took back seconds that were on offer

Found by a model that wrote none of the code.

- **Cause.** The leader took the time, told the store of the dirty span, and only then wrote the row that the log heeds.
- **Fix.** The row comes first.
- **Left.** A leader that is paused between taking the time and writing the row still loses those seconds. See `TargetArchiveTest.whatWasOfferedWhileALeaderWasPausedStaysOnOffer`.
- **Test.** `BlockedWritesTest.theLogsHearOfADirtySpanBeforeTheStoreDoes`.
