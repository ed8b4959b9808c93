# `--deletes` passed over a client's delete

Found by a model that wrote none of the code.

- **How it showed.** Each `restore --id` during a bad job left one of the job's documents deleted, and unlisted.
- **Cause.** A restore's writes were known by their time, and shards give out equal times.
- **Fix.** They are known by shard, key and time. So are an undo's writes, and a client's change of shard.
- **Wrong guess.** Key and time seemed enough, but two tenants can write one `_id` at one time.
- **Test.** `UndoRulesTest.aDeleteIsARestoresOnlyIfThatWroteItsKeyAtItsTime`, and `DamageCursorTest`.
