# `diff` paired no update of a shard key beside a twin

Found by a model that wrote none of the code.

- **How it showed.** Another tenant inserted the same `_id`, or got the same update. `diff` showed deletes and inserts, and `diff --field` nothing.
- **Cause.** Versions with different shard keys were paired only if one had gone and one had come.
- **Fix.** The ends of each unbroken line of updates are paired first.
- **Test.** `SearchIT.anUpdateOfTheShardKeyIsPairedBesideATwin`.
