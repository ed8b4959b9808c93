# The plan did not say that there was no way back

Found by a model that wrote none of the code.

**How it showed.** `restore --from` discarded live writes while the cluster's own store was full.

**Cause.** Such a restore goes on by design, and only its result said that it might not be undoable.

**Fix.** The plan says so when the own store is missing or behind. It still goes on without `--no-undo`: the manual promises that, for the day when the store is what was lost.

**Test.** `RestorePlanTest`.
