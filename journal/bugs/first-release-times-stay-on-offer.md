# Times that release 0.1.0 stored wrongly stayed on offer

Found by reading the changelog, by a model that wrote none of the code.

**How it showed.** That release could store a validator or an index filter wrongly, or an image without indexes. The first backup after the upgrade saw the difference, and withdrew only the times since the backup before.
The earlier ones restored with the wrong definition and no word.

**Cause.** The check takes the last backup's time for good, since that backup compared the catalog too. Those of 0.1.0 compared nothing.

**Fix.** If the group's image goes back to one that 0.1.0 wrote, which its manifest shows, the collection is withdrawn for all earlier times. A rolling index build since then costs the same, and `withdraw --reverse` offers them again.

**Test.** `CatalogCheckTest`, on a store that 0.1.0 wrote. `OldValidatorTest` is the expected failure of what is left: in another of its stores, a validator has only the last of two conditions on one field.

**What cannot be told.** The wrong bytes are valid, and an image without indexes is that of a shard that has none. So only the live cluster can show the difference: not with `--from` a lost cluster's store,
nor once the group has been copied again or the definition has changed. A diff that `applyOps` sent is not marked as such in 0.1.0's log, and reads like a `$set`.
