# Nobody checked a removed shard's objects

Found by a model that wrote none of the code, by losing one after `removeShard`. Its times stayed on offer, and `verify --agents` passed.

**Cause.** Each group was checked by its own compactor alone.

**Fix.** The leading group's compactor lists and reads them, with the last slices that nobody will merge.

**Test.** `ChargeTest`.
