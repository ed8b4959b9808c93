# Accepting a mixture could shut out workers as of too early a time

Found by reading, by a model that wrote none of the code. No seed of the simulation showed it.

- **Cause.** The agent read the time before it looked whether a restore was running. If it was paused in between until a rewind had gone round again and failed,
  that round's workers outranked the time, and a frozen one could write after the acceptance.
- **Fix.** It looks both before and after it reads the time.
- **Test.** `AcceptanceTest`.
