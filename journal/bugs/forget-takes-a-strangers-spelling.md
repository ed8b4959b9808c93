# `forget` erased a stranger by a collation that was gone

Found by a model that wrote none of the code.

- **How it showed.** A collection that ignored case was rebuilt without its collation. Forgetting `Ab3` then erased `aB3` too. This came with the fix for other spellings, and was in no release.
- **Cause.** The spellings of every collection that had had the name went into one erasure.
- **Fix.** A spelling counts only if every one of those collections that holds it takes it for the typed id. If a collated id is in no time of this store, and the cluster has earlier stores, the command records it as typed and exits with 1.
- **Left.** It does not read those stores for the spelling.
- **Test.** `ForgetIT.butNoneThatTheRebuiltCollectionTellsApart`.
