# `open` still gave a document that was erased while it ran

- **How it showed.** A model that wrote none of the code ran `forget` beside `open`. After "Left out", the printed login still got the document, from a change stream that began earlier and from a snapshot read. It was never released.
- **Cause.** The private server was a replica set, so a deletion left the document in its oplog and its history. A transaction from before it could see the document too, and a cursor that had sorted held a copy.
- **Fix.** `open` runs a standalone server, which has no oplog, change streams, snapshot reads or transactions. Before it says "Left out", `RunningQueries` ends the login's operations and cursors.
  A narrower role would not do, as a snapshot read needs only the right to `find`.
- **Limit.** Drivers use sessions, whose cursors the server ends itself. A cursor without a session is found by `$currentOp`, which can miss one that is taken up at that very moment.
- **Test.** `StoredShop.assertShowsOnlyThePresent`, which `OpenIT` and `OpenVersionsIT` run, and `OpenIT.aCursorFromBeforeAnErasureDoesNotGiveTheDocument`.
