# The simulation excused too much of a partial rewind

- **How it showed.** A model that wrote none of the code found it by reading.
- **Cause.** One client's write after the proof skipped the comparison of every collection. Nothing required the block to come before the proof, every scope counted as in use, and a repair was exempt from keeping what it took back.
- **Fix.** The kept collections are compared at the proof, and at the end only those that clients have changed since are excused. The cluster must have been blocked before the proof. A repair is exempt only if it did not postpone its block. `AmongFitfulClients` adds clients that pause, partial loads and an older agent.
- **It also threw.** In seed 500 a stale leader made a proof after the restore had succeeded, and the check took that for the one that counted. It now takes the last before the success.
- **Test.** The mutants `NO_LATE_BLOCK`, `LATE_BLOCK_NOT_SENT` and `NO_READABLE_TIMES`.
