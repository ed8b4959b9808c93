# `$out` lost an index that was still to be built

Found by a model that wrote none of the code. It was never released.

- **How it showed.** After `restore --defer-indexes`, a client's `$out` replaced a collection whose build had not begun. The deferral ended without a word, and `$text` failed from then on.
- **Cause.** `$out` copies the indexes that its target has, and gives it a new UUID. `Successors` did not know that rename, so the collection passed for dropped.
- **Fix.** It follows `$out` now, which holds for a paused TTL too.
- **Test.** `OplogSinceIT`.
