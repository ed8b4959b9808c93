# After a move of the store, `forget` reached every collection that ever had the name

Found by a model that wrote none of the code.

- **How it showed.** A collection was built as `shop.import` and renamed, and that log expired. `forget` for a later `shop.import` was refused for the other's live document, or erased its deleted one too.
- **Cause.** The fix for [another store's kept backup](erased-returns-from-other-kept-backup.md) keeps renames for good in a cluster with an earlier store, and each counted as a holder of its names.
- **Fix.** A rename from before the oldest time kept only connects collections. In another store, every recorded one does no more than that.
- **Test.** `NameHoldersTest.aNameThatWasGivenUpBeforeAnyTimeKeptLeadsNowhere`.
