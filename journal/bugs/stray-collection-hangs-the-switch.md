# A shard had a collection under another UUID, and the switch never ended

Found by a model that wrote none of the code.

- **How it showed.** A shard was rebuilt empty, and a client's insert made `shop.orders` there anew. The restore was still switching after 120 s, with all writes blocked.
- **Cause.** That shard refused its part of the rename, which the server's coordinator repeats for ever. Nothing compared the shards' catalogs, and no command had a limit while its server was healthy.
- **Fix.** `ShardCatalogs` compares every shard with the config group at the start, once prepared, and under the block. A stray is refused by name, if it is seen three times with all running DDL awaited between. `LostCollections` gives each shard that owns a range its missing collection at the start, so no stray can appear during a long restore.
- **Not chosen.** Dropping the stray. No backup counts its documents, so nothing could undo that.
- **Every wait under the block.**

  | Wait | Limit |
  |---|---|
  | Anything before the first live change | `BlockBudget` lifts the block |
  | The log, a prepared transaction, a shard with no holder, a stalled majority, the global lock | Each had its own |
  | A rename, a drop or any other command | None. Now `CommandLimit`, 5 minutes |
  | A client's `movePrimary` | None. Now `MoveLimit`, 30 minutes |
  | An index build, a `collMod`, a rewind's rewriting or its load | None, as they take as long as their data |
  | A group with no majority | None, as a restore is to outlast that |

- **Test.** `UnlikeShardsIT`.
