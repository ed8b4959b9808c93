# An image from a member without indexes restored without them

Found by a model that wrote none of the code.

- **How it showed.** Release 0.1.0 could copy a member with `buildIndexes: false`. A restore of those times made no index, and said nothing.
- **Cause.** The image's catalog has none, and names no member.
- **Fix.** Such a member also lacks the indexes that the server makes on `admin.system.users`, `admin.system.roles` and `config.chunks`, which are in the image.
  A restore that would replace a collection from such a group is refused. `--as`, `--id` and `export` still work, since this may be the only copy of the documents.
- **Test.** `UnequalMembersIT.aTimeWhoseImageLacksTheServersOwnIndexesIsRestoredOnlyAsACopy`. It shows that a real such member lacks the index, and makes the catalog by dropping it.
- **Left.** A shard with no users has none of those tables. A missing shard key index is no proof, as old servers let it be dropped.
