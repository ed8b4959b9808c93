# Writes during a sharded `dropDatabase` were in no restorable time

Found by a model that wrote none of the code.

- **How it showed.** A database had 40 sharded collections, and a client went on inserting into another during the 4 s of the drop. The last good time had 151 of 669 acknowledged
  inserts. The target of a rename or of `$out` lost a few in the same way. If a late insert made the collection again, `changes` gave that creation a last good time too, which `restore` refused.
- **Cause.** `DdlInFlight` showed a command as done from its point of no return. The server then goes from one collection or shard to the next, and each takes writes until its turn.
- **Fix.** A `dropDatabase` counts once the config group has forgotten the database, and a rename once every shard has blocked writes. Until then, what the command has dropped is *held*:
  its `Part` has the command's start, and is read from the base before that start, with the later drops ignored. Its ranges and zones are the rows that the config group deleted along with it.
  `changes` gives no last good time at which the collection did not exist.
- **Tests.** `ClusterAtIT.aWriteToWhatACommandRemovesIsThereAtItsOwnTime` and `aDatabaseKeepsItsRangesAndZonesUntilItsDropEnds` on 7.0, 8.0 and 8.3;
  `HistoryAcrossFilesIT.aDroppedDatabaseComesBackWholeFromItsLastGoodTime`; `SearchIT.aDroppedDatabasesCollectionHasItsLastWriteAtItsLastGoodTime`.

## Options

| Option | Verdict |
|---|---|
| Show a series of drops | Not built. It needs no holding, but no one time would have the whole database with its last writes. |
| Read each collection at its own last time | Not built. It reads every catalog and the whole chunk table once for each collection |
| One state for each group that ignores the drops | Chosen |

## What follows from it

- A write to a sharded collection that has had its turn makes a new one, which the command drops at its end. The name then stands for the new one, or those writes would be lost.
  Its drop has no last good time in `changes`, so that nobody restores three documents in place of the real collection. The event's text has the time.
- A rewind takes the store's newest state for the live cluster, so that view holds nothing.
- An older agent would read a held collection as empty. A restore that has one is refused until all agents are upgraded.
