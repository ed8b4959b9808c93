# A restore dropped a collection that the store lacked

Found by a model that wrote none of the code.

**How it showed.** An excluded collection was filled and renamed. A restore to an earlier time dropped it, and the promised undo did not bring it back.

**Cause.** "Can be undone" meant only that the time was in the window. Collections were spared if they were missing then, not now.

**Fix.** The command spares what is missing at the newest stored time too. The leader looks again at the time for undoing, and refuses to replace such a collection without `--no-undo`.

**Test.** `ExclusionIT.whatTheStoreLacksNowIsNeverDestroyed`.
