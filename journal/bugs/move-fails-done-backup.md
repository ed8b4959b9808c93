# A done backup was listed as failed after a move

Found by a model that wrote none of the code.

- **How it showed.** The last run of `copy` had seen it running, and the next backup recorded "the control tables lost it".
- **Cause.** `Orphans` did not ask the control tables for its result.
- **Fix.** It does, and records the backup as done once the log in this store covers its time. It looks again at its own cut, as the log is still catching up when it starts. One that needs images which the copy lacks is still failed, with that reason: as done, it would let the floor pass the last restorable time.
- **Test.** `MoveIT.anOlderCopyGetsWhatWasDecidedSince`.
