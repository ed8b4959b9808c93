# `forget` erased the same id in an unrelated collection, or missed the related one

Found by a model that wrote none of the code.

- **How it showed.** A job built two collections in turn under one scratch name. After `forget` of an id in one, a restore of the other lacked that id. No release had this: it came with the fix that follows loads and renames.
  A name that `restore --as` used twice did the same. And `forget` missed an original that had been renamed away before its load.
- **Cause.** Descent was guessed from names: an earlier holder of a collection's first name counted as what it had been loaded from.
- **Fix.** The names of a load's and a reshard's working collections end in the source's UUID, in every release, so the log shows descent exactly. `NameHolders` takes two collections for the same if such copies
  connect them and they have had a name in common. `movePrimary` and `convertToCapped` show as a name that is taken before its holder is dropped. Only for a collection older than the log does it go by the name alone.
  A rename between databases, which a second model found missed, names no source in the log. The one like collection that is dropped just after it counts.
- **Tests.** `NameHoldersTest`; `ForgetIT.itLeavesACollectionThatOnlyPassedThroughTheSameScratchName` and `itFollowsALoadWhoseOriginalWasRenamedAway`.
- **Wrong guesses.** "Only a holder that ended under that name counts" still related two `--as` copies. "Look only backwards" let `forget` of an old name pass while the loaded collection still had the document.
  Descent alone is too much: it would refuse while any `--as` copy has the id, or erase a live original's history for its copy's sake.
