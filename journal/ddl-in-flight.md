# What a time inside a DDL command shows

## Problem

A sharded drop, rename or reshard changes the shards and the config group one after another, at different cluster times. Any of those
times can be asked for. Read naively, a half-dropped sharded collection looks like a small unsharded one, and a half-renamed one has two
names. `mongos` is no judge here: after such a command it refuses snapshot reads from before it.

## Options

| Option | Verdict |
|---|---|
| Take those times out of the restorable window | Not built. A reshard lasts hours, and a busy cluster's window would be full of holes |
| Go by names on each shard | Not built. It gives the two wrong answers above |
| Go by the config group's UUID, and let the DDL coordinator's document settle the rest | Chosen |

A name that `config.collections` lists means that UUID, whatever the shards call it. That alone makes resharding and `moveCollection`
atomic. For drops and renames, the coordinator's document on the primary shard is backed up like data. A drop is shown as
finished once the config group has forgotten the collection. A rename and a `dropDatabase` were first shown as finished from their point
of no return, which [lost writes](bugs/drop-database-hides-last-writes.md). They are now shown as not begun until no client can write.

An index counts when every owning shard has it. Taking one shard's list, as `mongos` does, could restore a unique index that the other
shards' documents break. That list serves an export and a smaller target; otherwise [each shard gets its own](bugs/uneven-index-is-lost.md).

## How it is checked

`ClusterAtIT` runs each command on 7.0, 8.0 and 8.3, and builds the view at every time that any group logged meanwhile. The sequence
must be exactly the router's picture before, then its picture after. For migrations, where `mongos` does answer, it compares 400 logged
times a version with snapshot reads, under cross-shard transactions and shard-key updates.

## What that found

- Every rename over an existing collection was wrong or failed at some times. I blamed 7.0 for lacking UUIDs in the coordinator's
  document and rewrote the rule to go by names. That was a wrong guess: 8.0 failed in the same way, and the cause was that the phase is
  spelled `blockCRUDAndRename`. The rule by names stayed, since a rename across databases changes the UUID anyway.
- A rename across databases fills `tmpXXXXX.renameCollection`, which lacks the `temp` option and showed as a user's collection.
- `convertToCapped` on a moved collection takes it out of `config.collections` for a moment. The view then fell back on the primary
  shard's empty copy and gave **no documents, with no error**. The coordinator's `dataShard` now says where to look.

The last one is the warning: a new server release can add such a moment, and only this test would show it.

## Not checked

A failover inside a command, and an aborted reshard. Adding and draining a shard is checked only at the few times that `BalancerIT`
happens to compare.
