# An undo beside a reshard left the coming shard key damaged

A model that wrote none of the code found this.

**How it showed.** Documents were listed with error 31025, or 283 on 8.0. Once the reshard had ended, no second run was possible.

**Cause.** While a reshard runs, a shard refuses an update that changes the coming key. The undo knew only the present one.

**Fix.** A document that gets one of those errors is deleted and inserted in one transaction. Its batch is halved down to it first, so each such document costs a few transactions.

**Test.** `UndoAmidMovesIT.aFieldThatIsBecomingTheShardKeyIsPutBack`.
