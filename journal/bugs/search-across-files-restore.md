# Searches failed across a restore by files

A model that wrote none of the code found this.

**How it showed.** `find --since` and `changes --bad` were refused once the restored time had expired, or if it was in another store.

**Cause.** They read the restored collection from its rename, inside the switch. The base that replaces the source is for the end of the switch.

**Fix.** A filled collection is read from the end of that dirty span. Clients are blocked until then.

**Test.** `HistoryAcrossFilesTest.theWritesAcrossARestoreFromAnotherStoreAreReadWithoutThatStore`.
