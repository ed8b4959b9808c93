# A `movePrimary` passes for a client's write in a rewind with `--only`

Found by a model that wrote none of the code.

- **How it showed.** The restore was exact and no client wrote, but the result said that it cannot be undone exactly, in 3 runs of 3. The database had a sharded collection with no range on its new primary.
- **Cause.** The move logs a `create` of that collection there, without `fromMigrate`. It keeps its UUID, so `Copies` does not know it, and `LostDefinitions` takes it for a client's.
- **Open.** Passing over every `create` would hide a client's new collection that the restore discards. Telling them apart needs a run on a real cluster, for which there was no time. It errs on the safe side, is a known issue, and has no test.
