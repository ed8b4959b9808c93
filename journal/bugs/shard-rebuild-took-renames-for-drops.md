# A shard's rebuild dropped collections that had only been renamed or untracked

Found by a model that wrote none of the code, on a cluster. Each time the rebuild said done, and 300 documents that had been backed up were gone with no word.

| In the lost seconds | What the routing showed | Now |
|---|---|---|
| `untrackUnshardedCollection` | A drop | The collection is kept. If it really was dropped, that is lost like any write of this shard alone |
| A moved collection was renamed into another database | A drop, and a new empty collection | The rebuild is refused |
| A plain collection was renamed into another database, and its old one was dropped | A dropped database | The result names what was dropped, and the time from which to restore it |

**Cause.** The rebuild followed every drop that the config group remembered, though the writes that had saved the documents were among those lost.

The third case cannot be told from a plain drop by any log that survives, and neither can `$out` followed by a drop. The shard cannot keep a database that the cluster has dropped.
To refuse every such drop would cost the healthy shards their writes, so it is listed, as a torn transaction is.

**Tests.** Two cases of `MissedDefinitionsTest`, and `RebuildIT` for the result.
