# A quiet switch lost the writes that came during it

- **How it showed.** A model that wrote none of the code found it by reading. With the switch's rename held, two acknowledged inserts were discarded, and their time was refused as one at which "a restore was changing the cluster". Release 0.3.1 does the same. A rewind's times could be read only up to its switch, and not at all once an agent of 0.3.1 had rewritten the record without `readableThrough`.
- **Cause.** A partial restore [blocks nothing if its scope is quiet](../blocking-a-partial-restore.md), so a client can begin after the last look. The log had those writes, but the dirty span kept every reader from them.
- **Fix.** Every time of a partial restore is served to a reader who names it. The leader records that together with the span, so it holds however the restore ends. The record is a second, empty span, `OPERATION/partial`, which 0.3.1 carries over as it does an import's. If a span without that mark is open, the restore blocks first.
- **Test.** `PartialSwitchIT.aWriteThatAQuietSwitchDiscardsStaysAtItsTime`, and `RestoreSimulation.AmongFitfulClients`. Both failed before the fix. The simulation had required that no time within any switch can be read, and now requires that of whole restores.
- **A fault in the fix.** A model that wrote none of the code found that `history` left out the writes between the rename of a collection restored by files and the restore's end, and gave the last of them the rename's time. Its reader assumed that no client writes then. It now reads from the rename while this store has the source, and otherwise reports the end. `HistoryAcrossFilesTest` has both cases.
- **By hand.** On two shards, eight clients began to insert into four collections as the switch began. A load discarded 187 acknowledged inserts, a restore by files 157, and a rewind that had to load two of them 103. `--as` gave back every one, and did so again for two collections of each after agents of 0.3.1 had made two backups and a rewind.

| Option | Why not |
|---|---|
| Block for every switch | Each partial restore would fail other collections' writes with error 371, where 0.3.1 promises that a quiet one does not. It would also wait for their backlog in the log. And `root` passes the block |
| Keep the discarded collections under another name | The next insert creates the collection again, and somebody has to drop the copies |
| Take a span that has `only` for a partial one | It needs no mark, but `only` is left out above 200 databases, and when the log's holder is the first to tell the store |

The wrong guess had been that a time within a switch cannot be read, so that only a block could help. A partial restore uses MongoDB's own renames and drops, and the reader already shows
each of those [as not begun](../../docs/coverage.md#a-time-inside-a-ddl-command) for as long as a client can write to what it removes.
