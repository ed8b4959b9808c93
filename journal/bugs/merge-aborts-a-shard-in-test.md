# The random mix aborted a shard

Found by a full run of the tests.

- **How it showed.** A backup failed, rightly, as its shard's only member had stopped on an invariant in MongoDB 8.0.23.
- **Cause.** The workload's `$merge` replaced a document that has an empty field name, in a collection that had been sharded 0.1 s before. The server aborts when it routes such a replacement,
  which is why the workload merges only into collections that it has listed as unsharded. One such `$merge` on a sharded collection repeats it.
- **Fix.** A `$merge` that replaces drops that field, as the workload's other replacements do.

`restore --id`, `undo` and a rewind each put such a document back in a sharded collection, once, and no server stopped.
