# Ids of several megabytes

## The problem
Two 5 MB ids before each backup killed a shard's agents after about 20 backups. A run's first and last key were kept whole in its link, its manifest's page and the
manifest's table, and each block's last key in the run's index. Dozens of those are read side by side.

## Options
| Option | Result |
|---|---|
| Hash long ids into the key | The order of keys is then not the order of ids, and old and new runs hold one document under two keys |
| Shorten only the run's reference | Indexes stay as large as the data, and are read 32 at once to find split points |
| Shorten the index too, under the same format version | 0.1.0 reads one block past a bound. Where many blocks share it, an older compactor would drop the rest in silence |
| **The same, and version 2 for such runs only** | Chosen. An older agent refuses those runs and leaves them unmerged |

The bound is 1,024 bytes, MongoDB's old limit on an index key. Keys are shortened in the records' constructors, so what 0.1.0 stored is short once read, and large
records are decoded one at a time. Saved progress cannot be rounded where a count goes with it, as in a load, so there it stays at the last short key.

Ids that share their first kilobyte make all their runs overlap. That is slow, and still right.
