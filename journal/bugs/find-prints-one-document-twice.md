# `find --since` printed one document twice after a reshard or a load

Found by a model that wrote none of the code. It came in with [the fix for two tenants](find-pairs-tenants-across-a-load.md).

- **How it showed.** In the new collection the document stopped matching, got another shard key, and matched again. Its version from the old collection was printed too, as if it were another tenant's.
- **Cause.** A change of the shard key was noted only if the document matched after it.
- **Fix.** Each such change is noted with both keys. A match replaces the earlier version that those changes lead back to.
- **Not chosen.** Noting the old key alone for every change would hide a document that never matches again.
- **Test.** `SearchIT.aDocumentIsFollowedThroughANewShardKeyWhileItDoesNotMatch`.
