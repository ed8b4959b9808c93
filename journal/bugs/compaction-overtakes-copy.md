# Compaction hid a new copy

Found by a model that wrote none of the code, on two shards of which one finished its copy early. The done backup gave a document's old value, or lacked a collection that had just been included.

**Cause.** A running backup's images are in no ledger, so compaction went on folding the old base, for a time after the new image's. Readers took the newest base.

**Fix.** A compacted base records [its line](../lines-and-seams.md), and a group's view leaves out those that a newer copy overrules. Retention then drops them.

**Test.** `LinesTest.aBaseThatWasFoldedWhileABackupRanDoesNotHideItsImage`, and `anImageThatAnEarlierReleaseHidIsReadAgain` on a store that the last release's classes wrote.
