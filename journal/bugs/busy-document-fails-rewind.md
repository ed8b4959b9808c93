# One busy document failed a partial rewind

Found by a model that wrote none of the code. Sixteen clients wrote one document without pause. The batch that held it met a write
conflict at every try, and after two minutes the restore failed as dirty.

**Cause.** A partial rewind blocks writes once a survey finds a finished rewrite spoilt. This rewrite never finished.

**Fix.** While writes are not blocked, a batch that still conflicts after 5 s is left (`Contention`). The next survey finds it wrong,
and the next round blocks writes. If it was a batch of the deletions that come first, the inserts wait for that round too.

**Test.** `RewindAmidOthersIT.aDocumentThatClientsKeepBusyMakesAPartialRewindBlockWrites`, with an open transaction for the clients.
