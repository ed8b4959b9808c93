# A rewind missed a rolling index build

Found by a model that wrote none of the code. Indexes were built and dropped on members outside their replica set. A rewind before
the next backup reported success and left them so.

**Cause.** The rewind compared the time restored with the store's idea of the present, and no oplog has such a change.

**Fix.** In every survey a shard's worker lists its primary's catalog at the survey's horizon, and compares it with the store's, as a
backup does (`UnloggedChanges`). A collection that differs is loaded, which makes every member alike. The first survey also asks the
secondaries, as the build may be half-way round. Reading at the horizon keeps a client's ordinary index build from passing for an
unlogged one. The check is the worker's and not the leader's, so that its result is saved and a new leader sees the same.

**Test.** `OddDefinitionsIT.aRewindTakesBackARollingIndexBuildThatTheStoreHasNotHeardOf`.
