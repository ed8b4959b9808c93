# The same undo line took back later good writes

A model that wrote none of the code found this.

**How it showed.** Run again with no `--until`, as a failure advises, it deleted the orders that had come in since.

**Cause.** The end was settled anew on each run, and after a wait for the lock.

**Fix.** A request records whether its end was named. An open-ended one without `--bad` ends where the same line ended before (`SecondRun`), and is settled before any wait. A failure prints the exact times.

**Test.** `UndoRequestTest`, `UndoIT.theSameLineAgainLeavesLaterWrites` and `linesThatWaitForTheLockLeaveTheWritesOfThatTime`.

Lines with `--bad` are not clipped: what newly matches the filter is damage by definition. A relative `--since` that has moved past the whole first run cannot be told from a new undo.
