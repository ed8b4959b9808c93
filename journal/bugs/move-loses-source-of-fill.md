# After a restore by files, an older store made later backups unrestorable

Found by a model that wrote none of the code.

- **How it showed.** The cluster moved to a copy from before the restore, or its bucket was put back. Once the floor had moved on, done backups could not be read.
- **Cause.** Only the restore's leader pinned the fill's source, in the ledger of that day. The fill was logged again into the older store with nothing to keep its source or ask for a base.
- **Fix.** The log's holder pins the source before it stores a fill, or withdraws the later times if the source has expired. It leaves that to the leader while the restore runs and has its own pin there, so that a hundred shards do not queue for the ledger.
- **First try.** Compaction saw the pin before the slice, found no fill, and let go of it. It now gives the log 16 links to bring one.
- **Test.** `FillSourcesTest`, and `HistoryAcrossFilesTest.aPinThatComesBeforeItsFillIsKept`.
