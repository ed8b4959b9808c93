# Definitions that a server holds and will not create

## Problem

A catalog keeps what an older server let in, and `listIndexes` shows a tidied form of it. A load sent the stored form and compared the listed
one, so a done backup could be impossible to load.

## How the cases were found

About 70 index and 65 collection definitions were made on each of 7.0, 8.0 and 8.3: by command, and failing that by `$out`, `applyOps` or the
fail points that switch validation off. The stored form of each was then listed, and sent to the same and every newer version.

| Stored | What happened | Now |
|---|---|---|
| `bits`, `min`, `max`, `textIndexVersion` and the like, on another kind of index | Created, but not listed, so the check blamed a client | Only the settings that a kind heeds are compared |
| `bits: 20.5`, `expireAfterSeconds: 1.5` | Listed as whole numbers | Compared as such |
| Unknown fields, `weights` with no text, a TTL on a compound index | Refused | Left out |
| `expireAfterSeconds: NaN`, negative, or no number | Refused, and listed as 68 years. **A rewind took NaN for 0** and reported success, with an index that expires everything | 68 years |
| `autoIndexId`; `encryption=` in a config string | Refused by 8.3; by 8.0 | Left out |
| A time series with `metaField: '_id'` or `'$m'`, or a dotted `timeField` | `create` refuses it | Its buckets are made by `applyOps`, which all three versions allow |
| The same with `$`, and sharded | 8.3 refuses `shardCollection` too | Refused at backup time, on 8.3 |
| `metaField` equal to `timeField` | The same, but then its default index repeats a key field, which nothing builds | Refused at backup time |
| An `_id` index of version 1 | Logged as a `create` with no `idIndex` | Folded and loaded as version 1 |
| A validator that no longer parses | Refused, by `applyOps` too | Named by each backup |

## Choices

**Restore, rather than refuse.** A refusal fails every backup of the cluster, and `$out` after a `$group` makes such a time series quite naturally.

**A list of known index fields, rather than `ignoreUnknownIndexOptions`.** That option would cure only unknown fields, only on the way to
a server, and not in an export or a comparison. The list must grow with each MongoDB series; untested series are refused anyway.

**Broken validators are named and not refused.** The only test that needs no privilege is to use one as a query's filter, and that is stricter:
`{$expr: {$divide: [1, 0]}}` is a valid validator and fails as a query. A false alarm must not stop backups.

**An index that differs by shard** is restored as far as it held on all: not unique, and with the longest expiry. Giving each shard its own
form back was the alternative, but shards merge on a smaller target, and the servers themselves treat the state as a fault. The plan names it.

**Search indexes, query settings and default concerns are named, not restored.** Settings apply to the whole cluster, which a restore of data
should not change unasked, and there was no search process to test against. Backing up `config.clusterParameters` would have let the plan read
them at T, but an older agent's log would omit its changes. So they go in the outcome's `reason`, which older agents keep and print.

## Why a backup refuses some definitions

| Thing | Why |
|---|---|
| A collection with Queryable Encryption | The server cannot rename one into place |
| A collection with no `_id` index | Its documents have no key |
| A collection with a reserved name, such as `shop.system.users` | The server cannot rename one into place |
| A capped collection with no size, or a time series whose `metaField` is its `timeField` | No server would create it again |
| On 8.3, a sharded time series whose `timeField` or `metaField` starts with `$` | The server would not shard it again. An older backup of one loads only into 7.0, 8.0 or a plain replica set |
| A database whose name is not valid UTF-8 | The driver cannot address it |
| Different validators that together pass a sixth of [`CUTLINE_MEMORY`](../docs/install.md#memory-and-start-up), excluded collections' too | They would run the agent out of memory. The message names the setting, and no collection |
