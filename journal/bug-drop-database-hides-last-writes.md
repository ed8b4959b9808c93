# Writes during a sharded `dropDatabase` are in no restorable time

Found by a model that wrote none of the code. It is not fixed.

- **How it shows.** A database had 20 sharded collections, and a client went on inserting into another. The last good time lacked 2.8 s of acknowledged inserts, and at their
  own times there was no such collection. The target of a rename or of `$out` lost a few in the same way.
- **Cause.** `DdlInFlight` hides the whole database once the coordinator starts to drop. The server then drops one collection after another, and each takes writes until its turn.
- **Not tried.** Showing it as a series of drops, from the coordinator's `collInfo`. The writes are in the log, so that should reach them. But a time inside the command would
  then give part of a database, where the manual promises all or none, and every reader of the catalog would be affected.
- **Test.** `SearchIT.aDroppedDatabasesCollectionHasItsLastWriteAtItsLastGoodTime`, which is expected to fail.
