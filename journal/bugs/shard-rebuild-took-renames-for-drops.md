# A shard's rebuild dropped collections that had only been renamed or untracked

Found by a model that wrote none of the code, on a cluster. Each time the rebuild said done, and 300 documents that had been backed up were gone with no word. The last three rows were found by reading.

| In the lost seconds | What the routing showed | Now |
|---|---|---|
| `untrackUnshardedCollection` | A drop | The collection is kept. If it really was dropped, that is lost like any write of this shard alone |
| A moved collection was renamed into another database | A drop, and a new empty collection | Refused |
| A plain collection was renamed into another database, and its old one was dropped | A dropped database | Refused |
| A collection was resharded or moved to the shard, and then untracked | A drop | Refused |
| A collection was resharded or moved, and then renamed | A drop, and a new collection | Refused |
| A database was moved to the shard, and then dropped or moved back | A drop, or nothing | Refused |

**Cause.** The rebuild compared the routing before and after, and followed every drop, though the writes that had saved the documents were among those lost.

**Wrong guess.** The first fix only named the third case in the result, as no log was thought to show it. But the config group's `config.changelog` has each rename, reshard, untracking and `movePrimary`.

**Fix.** `MissedCopies` reads those rows before the shard's log is changed. The store leaves that table out, and its rows have only wall times, so they come from the config group's oplog, which the list of torn transactions needs anyway.
The routing's own checks stay, since a server goes on if it cannot write such a row.

A copy by `$out` or by a client, followed by a drop, cannot be told from a plain drop. To refuse every drop would cost the healthy shards their writes, so the result names what was dropped, and the time from which to restore it.

**Tests.** `MissedCopiesTest`, two cases of `MissedDefinitionsTest`, `RebuildRefusalIT` for the third case, and `RebuildIT` for the result.
