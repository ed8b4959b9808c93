# `forget` missed another spelling after an ambiguous rename

Found by a model that wrote none of the code.

- **How it showed.** "Ada" was deleted as "ada". Her collection was renamed into another database, and the old one dropped at once. `forget --id ada` exited with 0, and a restore gave her back.
- **Cause.** The collections that might be the same one were searched only for the exact ids.
- **Fix.** They are searched under their collations too, so `forget` names its doubt and exits with 1.
- **Test.** `ForgetIT.itDoubtsACollectionThatMayBeTheSameAndHasAnotherSpelling`.
