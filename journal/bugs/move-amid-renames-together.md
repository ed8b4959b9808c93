# A `movePrimary` amid renames together took a shard's part

Found by reasoning, when the renames were written.

**Cause.** Once the config group lists a collection under its new name, the home's part still has the staging name for a moment. A move took that
for an unsharded collection, copied it to another shard and dropped it. The restore failed, and later ones were refused.

**Fix.** [Bars](../renames-together.md#keeping-moveprimary-out) make the server refuse the move.

**Test.** `RenamesTogetherIT.aMoveAmidThemIsRefusedAndOneAfterThemIsNot`, and the checker's step `many_collections`.
