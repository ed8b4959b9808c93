# A test read a staging copy that was changing

**How it showed.** `RepeatedCommandsIT` failed once on a busy machine with `SnapshotUnavailable` for a staging collection.

**Cause.** The test delivers a restore's commands again, which makes staging collections anew. Its judge read those too, though the comparison then left them out, and one changed after the snapshot's time. What changed it was not traced.

**Fix.** The judge no longer reads what the test leaves out. The comparison is the same.
