# A gap that was filled after `forget` showed the erased documents

Found by a model that wrote none of the code.

- **How it showed.** `forget` ran while a gap in the log was open, and a member then returned with its entries. At the gap's times `get` gave the document under a name that its collection had only then, or in a spelling that the collation makes equal.
- **Cause.** [Filling after an erasure](gap-while-a-member-is-away.md) was allowed once late slices kept the erasure's date. But an erasure fixes its names, UUIDs and spellings from what is stored when it is made.
- **Fix.** Under an erasure, `log/ErasuresOverGap` first searches the rest of the gap on the returned member. A rename, or a collation where an erased id is a string, leaves the gap open. `forget` exits with 1 if a gap was being filled while it ran.
- **Not chosen.** Stopping at the rename: the times before it show the document too. Widening the erasure afterwards: the late times are on offer as they come, and which collections are the same may be in doubt, with no operator to ask.
- **Cost.** The times of such a gap, as in 0.3.0 for every erasure. One search of the gap, while the running log waits.
- **Test.** `FilledGapIT.butOneThatMayHoldTheErasedUnderAnotherNameOrSpellingStaysOpen`. The race in `forget` has none.
