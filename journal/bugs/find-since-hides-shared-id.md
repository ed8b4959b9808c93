# `find --since` hid a deleted document behind its twin

A model that wrote none of the code found this.

**How it showed.** Another shard's document with the same `_id` still matched, and only that was printed.

**Cause.** One match was kept for each id.

**Fix.** One is kept for each id and shard key. `LastMatches` follows a document through a change of key, so that it is not printed twice.

**Test.** `SearchIT.documentsThatShareAnIdAreToldApartByTheirShardKeys`.

At first only the last collection in which an id matched was shown, so a load or a reshard hid the twin again; a second model found that. The matches of one collection are now
paired with those of the next by its shard key, and an unpaired one stays. `SearchIT` checks it after its load.

A third model found that a lone match on each side was still paired, though the first had been deleted before the load. Now only one that lasted into the next collection may have changed its key there.
