# The manual's `mongorestore` line stopped at an `_id` that two shards held

Found by a model that wrote none of the code.

- **How it showed.** The load ended at the duplicate, with half of the documents and without later indexes.
- **Cause.** The line had `--maintainInsertionOrder` for capped collections, and that implies `--stopOnError`.
- **Fix.** The line asks for one insertion worker instead, which keeps the order and goes on past a duplicate. The export is unchanged: it holds both documents, and finding such ids would take a sort of every shard's ids.
- **Test.** `RecordsIT` loads with the line that it reads from the manual.
