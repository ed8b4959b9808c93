# A capped collection came back over its cap

Found by a model that wrote none of the code.

**How it showed.** The time fell between an insert and its eviction. A later `movePrimary` aborted the receiving primary.

**Cause.** The server commits both together under different times, and setting the cap after the fill evicts nothing.

**Fix.** `PendingEvictions` leaves out what the server went on to evict, if the collection's last change was an insert. [Its first version guessed that](capped-loses-documents-after-crash.md).

**Test.** `PartialRestoreIT.aTimeBetweenACappedInsertAndItsEvictionIsNotOverTheCap`, and the one after it.

Evicting whenever it is over the cap would lose documents: lowering a cap, or lengthening a document, leaves it so for real. A snapshot read does show the split, so `RandomMixIT` no longer compares with one at such a time.
