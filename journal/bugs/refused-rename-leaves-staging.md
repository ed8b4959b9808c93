# A refused rename left its staging on a shard

Found by a model that wrote none of the code, by reading.

**Cause.** A shard that refuses a rename keeps its staging part, and the entry's mark names it. A drop, or the next restore, removed that entry. Tidying lists
staging through a router, which shows only what a database's primary shard has, so nothing found the part again.

**Fix.** Tidying also lists each shard, and drops staging that neither the config group nor a mark names. A whole restore that succeeds does so for earlier ones too.

**Test.** `RenamesTogetherIT.aRefusedRenameLeavesNoStagingOnceItsNameIsDropped`.
