# `--deletes` passed over a client's delete

Found by a model that wrote none of the code.

- **How it showed.** Each `restore --id` during a bad job left one of the job's documents deleted, and unlisted.
- **Cause.** A restore's writes were known by their time, and shards give out equal times.
- **Fix.** They are known by key and time.
- **Test.** `UndoRulesTest.aDeleteIsARestoresOnlyIfThatWroteItsKeyAtItsTime`.
- **Left.** A client's write with the same `_id` and time on another shard is still taken for Cutline's. See `DamageCursorTest`.
