# A full or throttled store kept writes blocked with nothing changed

Found by a model that wrote none of the code.

- **How it showed.** The store filled up as the block began. Writes failed for 2 minutes, and then the restore did.
- **Cause.** The waits under the block had the limits of those before it.
- **Fix.** [The block has a budget](../under-the-block.md). A rewind's survey may now be ordered under one block and begun under the next, so the plan goes by each order's horizon.
- **Left.** At 20 requests a second, a rewind of four shards overran 15 s and then 30 s, and blocked a third time. A fixed budget would keep it from ever ending. The cure was [fewer requests under the block](rewind-crawls-on-a-throttled-store.md).
- **Test.** `BlockedWritesTest`, and `RestoreEndsIT` for a rewind.
