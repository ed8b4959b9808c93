# After a move, a collection that had been restored by files came back empty

Found by a model that wrote none of the code.

- **How it showed.** A collection was included and then restored by files, after the last run of `copy`. The cluster moved to the copy. Its next backup was done, and restored none of those documents.
  Excluding the source after the restore did the same.
- **Cause.** The fill was logged again into a store that had its source as excluded. Such a collection reads as empty, and the filled one had no mark of its own.
- **Fix.** `Fills` refuses to read such a source. A backup's `FillSourceCheck`, or compaction if it comes first, then withdraws the times since the restore and has the group copied.
- **Test.** `HistoryAcrossFilesTest.aSourceThatThisStoreHasAsExcludedIsNotReadAsEmpty`.
- **Not chosen.** The log's holder cannot decide it before it stores the fill, since the source's groups may not have reached that time in the copy.
