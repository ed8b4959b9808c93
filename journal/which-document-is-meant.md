# Which document, and which name, a restore means

**Problem.** `--id` deleted `{_id: {$in: ids}}` on every shard under the collection's collation. That took `'Anna'` along with `'anna'`, and
another tenant's document with the same id. `--only 'shop.orders '` was stripped, and rolled back `shop.orders`. All reported success.

## Ids

| To delete exactly one | Result |
|---|---|
| The simple collation | Exact, but it cannot use a collated `_id` index, so it would scan the collection inside a transaction |
| Refuse whenever more match than the backup has | Safe, but then a tenant's document could never be put back. It also misses one deleted and another made |
| **The collection's collation, and `$toHashedIndexKey` of each field** | Uses the index, and the hash ignores collations (7.0.34, 8.3.7). Each delete must remove exactly one |

One document at T and one live with another shard key is either a shard-key update or another tenant, and the two states look the same. The log
tells: an update, even across shards, has one timestamp. Without that proof it is refused. The first idea was to replace it if both are on one
shard, but then the balancer would decide whose data is lost.

`--shard`, as `get` has it, could not choose for several ids, and shards change between a restore and its undo. So the id itself may carry the
shard key, in the form that change streams give as `documentKey`.

## Names

Never stripping would break scripts whose variables end in a carriage return. So text means itself if that name is known, at T or now, and is
tidied only otherwise. Text that is neither, but near an untidy name, is refused. Tidy text costs no look-up.

## Undoing

"Restore to this time with the same `--only`" failed after putting back a dropped collection, as that name did not exist then. Allowing every
missing name would turn a wrong time into a drop. A new option would work, but the obvious command still would not. So each partial restore
records its moment, scope and documents, and only a restore to exactly that moment may remove them. If the record is lost, the result is a refusal.
