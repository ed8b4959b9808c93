# A lasting refusal lost a rename's mark

Found by a model that wrote none of the code, by reading. The only test refused once.

**Cause.** After a failure, a shard's refusal was logged, and the mark and the old ranges were removed all the same. That shard kept the
old collection, with nothing left to finish from.

**Fix.** Such a rename keeps its mark, the old ranges and its staging copy. The agents try again until it is done or another restore
begins. The mixed state cannot be accepted meanwhile, since finishing would then replace accepted data.

**Test.** `RenamesTogetherIT.aLastingRefusalIsFinishedOnceItEnds`.
