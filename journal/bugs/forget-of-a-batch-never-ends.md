# `forget` of a batch never ended under a short `--retain`

Found by a model that wrote none of the code.

- **How it showed.** With `--retain 15min` and a client that kept writing, `forget` of 1,000 ids printed nothing, recorded nothing and did not end.
- **Cause.** It replays the window once for each 32 ids, and started again from the first id whenever compaction had removed an object. A batch that outlasted the grace period always met one.
- **Fix.** `ErasureSubject` takes a fresh view and repeats only the piece that missed. The times that a later view has lost cannot be restored, and those that it has gained are after the erasure's end. The collections are those of the first view.
- **Not chosen.** A limit on `Reading.of`'s tries. It would fail a reader that now gets through between two compactions, and the standby's leader reads through it too.
- **Limit.** No other caller of `Reading.of` has a batch, but one whose single pass always outlasts the grace period still starts again without end. So does one piece of `forget`.
- **Test.** `OutlastedViewTest`, which also has the limit.
