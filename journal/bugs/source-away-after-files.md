# The seconds after a restore by files stayed withdrawn when its source was back

Found by a model that wrote none of the code, by having the other store answer 404 after `restore --from` by files, until compaction gave up.

**Cause.** After five failures the times were withdrawn and the group copied again. Nothing ever tried the import again, though the log still said what to copy.

**Fix.** Giving up is no longer final. Compaction lists the source again, after rests that double from 10 s. If it is whole, it writes the base, before or after the new image, and drops
the withdrawal. That is worked out from the store, so a successor does it too. The rests have no ceiling, as a source with one corrupt object would otherwise be copied for ever.

**Test.** `HistoryAcrossFilesTest.anOtherStoreWhoseObjectsComeBackLeavesNoHole`.

Never giving up would be simpler, but until a group is copied again none of its times is restorable.
