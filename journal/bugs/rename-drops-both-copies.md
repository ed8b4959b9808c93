# Renames together could drop both copies of a shard's part

Found by a model that wrote none of the code, by reading.

**Cause.** A shard that had no staging copy dropped the old collection, even if it owned ranges of the new one. It can lose that copy
to a `movePrimary`, or to the tidying after a failure, if a frozen leader then commits the renames.

**Fix.** The old collection is dropped only once every owner has the new one under its name. Otherwise the rename keeps its mark and
the old ranges, until a later restore replaces the entry. Shards that do have their new part still rename it over the old one.

**Test.** `RenamesTogetherIT.aShardThatHasLostItsNewPartKeepsTheOldOne`. It drops the copy by hand, and runs no `movePrimary`.
