# A cancelled full copy started again at the next tick

Found by a model that wrote none of the code.

**Cause.** Only `--full-schedule` heeded a cancel. The default, a week after the last, did not. And `--full-schedule` heeded too much: cancelling an ordinary backup that the full copy was waiting for skipped that week's.

**Fix.** A cancelled backup counts by the tick in its id, and only if a full copy was due at that tick. With the default, a retention of under a week forgets the cancel sooner, and the copy then runs.

**Test.** `TicksTest.withoutARuleOneThatIsCancelledWaitsAWeek` and `oneThatWaitedForABackupWhichWasCancelledIsMadeUp`.
