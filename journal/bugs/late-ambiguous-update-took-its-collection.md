# One ambiguous update kept its whole collection from being read

Found by a model that wrote none of the code. A document that repeats a field was updated during a store outage of over five minutes. `get` then refused every document of its collection, for 327 s.

**Cause.** The log was too late to fetch what the server had stored. The check that found the document withdrew by collection, and from the first update of any kind that the log had passed over.

**Fix.** The fold already refuses exactly that document. So the withdrawal says in its reason that nothing else is in doubt, and readers of single documents pass it. It names no id, which an operator could read.
An earlier release heeds it in full. It now starts at the first update that was ambiguous; with 32 or more such documents it starts where it did.

The collection as a whole still cannot be restored to those seconds, as one of its documents is not known. Reading that document at the present would need a lookup for each update of a backlog, and a search of the oplog for later writes.

A second model then found that `history` of the ambiguous document itself failed as a whole, and that `forget` of it always had. Both now fall back on the times that are not withdrawn.

**Test.** `BackupJobTest.itCostsNoEarlierSecondAndNoReaderOfAnotherDocument`.
