# The rules for a copied collection disagreed

Found by reading them side by side, and not tried on a real cluster.

- **How it showed.** A paused TTL or a deferred index was lost if its collection was moved twice, or moved and renamed, before an agent looked. It passed to a mere namesake if that one's creation had left its shard's oplog.
  `forget` took a collection that had borrowed a name for a copy of the name's holder, if that took the name back and was dropped.
- **Cause.** Each caller had its own rule, and none asked whether two collections had one name at the same moment.
- **Fix.** [One rule](../which-collection-continues-which.md).
- **Tests.** `SuccessorsTest`, `CopiesTest`, and `NameHoldersTest.norDoesOneThatWasBorrowedWhileItsHolderHadAnother`.
