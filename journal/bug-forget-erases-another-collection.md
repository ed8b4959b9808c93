# `forget` erased the same id in an unrelated collection

Found by a model that wrote none of the code.

- **How it showed.** A job built two collections in turn under one scratch name. After `forget` of an id in one, a restore of the other lacked that id. No release had this: it came with the fix that follows loads and renames.
- **Cause.** Every earlier holder of a collection's first name counted as what it had been loaded from.
- **Fix.** Only a holder that ended under that name counts. One that was renamed away was not replaced. The output of `$out` has no forerunner at all.
- **Test.** `ForgetIT.itLeavesACollectionThatOnlyPassedThroughTheSameScratchName`.

Names cannot show descent for certain, so the rule errs towards keeping. It misses an original that was renamed away before its load.
