# An agent with the least memory can run out while it loads the largest documents

Found by the full test run. It is fixed only in part.

- **How it showed.** Once, `HugeDocumentsLoadIT`'s only agent exited with `OutOfMemoryError` during the first load. It had 288 MB, and held the fill, the log and compaction.
- **What was seen.** That run left no dump. With 236 MB the test ran out at once, holding 205 MB of arrays: 57 in the driver's pool, 57 in the fill, and the rest in the log. 15 of those were the server's reply, which the log kept beside its copies of the entries.
- **Fix.** `RawCursor.takeBatch` lets that reply go. The next dump lacked it and held 191 MB, but the test still ran out at 236.
- **Still open.** What took the other 50 MB or so is not known. A guess is a merge of the small collections' slices, which waits for no turn. No test fails every time at 288 MB, so none is marked.
