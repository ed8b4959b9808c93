# `--counter` subtracted damage that a restore had removed

A model that wrote none of the code found this.

**How it showed.** A counter went from 5 to a bad 55, and `restore --id` or a rewind put back 5. `undo --counter` then made it -45, with no conflict.
The other way round, damage that `restore --id` brought back after an undo was counted as unchanged.

**Cause.** A restore's write passed for an increment unless an undo had written the counter before. And restores were known only by their dirty spans, of which `--id` has none.

**Fix.** After a restore has written a document, its counters are ordinary values. The log names the transaction of `restore --id`, which it knows by the write to its ticket.

**Test.** `UndoRulesTest.aCounterThatARestoreHasWrittenKeepsItsValue` and `UndoIT.aCounterThatARestoreHasSetIsNotTakenForIncremented`.

**Cost.** A client's write during another collection's restore also counts as the restore's, so its counter is listed. With `--counter`, or after an earlier undo, each holder reads the
log's records of transactions from `--since` on.

The undo points of `restore --id` would have needed no change to the log. But only 200 are kept, and mending conflicts one by one makes more.
