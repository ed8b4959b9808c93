# `--id` left two documents with one id

Found by a model that wrote none of the code.

**How it showed.** A change of the shard key was committed on one shard and still prepared on the other. `--id` saw no document, and inserted one.

**Cause.** It looked outside its transaction, with a read that passes over prepared writes.

**Fix.** The transaction reads every id again. If it finds other documents than were planned for, the leader plans again.

**Test.** `PartialSwitchIT.aDocumentThatAppearsAfterTheLookForItIsNotDoubled`.
