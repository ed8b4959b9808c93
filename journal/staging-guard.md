# Noticing a client's write to staging

## Problem

A staging collection is an ordinary one, and a job that loops over every collection will write to it. The read-back finds what came
before it, and the switch found what came after the plan was frozen. Nothing covered the time between, which can be hours, nor a partial
switch, nor a changed option. The outside checker deleted from staging during `restore --only`, and the restore reported success with
1,196 documents missing.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Forbid the write with a validator | It lets deletes through, and leaves options behind |
| Forbid it by privilege | Needs logins, and control of the applications' roles |
| Read everything back again under the block | Writes stay blocked for as long as the data takes to read. Kept for when an oplog has lost a stretch |
| Search the oplogs once, under the block | The load's own inserts wrap them, and the search grows with the load |
| **Search each oplog once a second, from a collection's read-back on** | Chosen. One saved time for each group stands for all its collections, so a successor or the leader goes on from there |

A full copy refuses every insert of a stale holder as a duplicate, so any later write is a client's. A stale holder's commands can be logged
though they change nothing, so a command only makes the holder compare options and indexes again.

A transaction prepared before the read-back is logged before the search begins, so the read-back waits for its decision. An election could undo that
commit and hide the write again, so a read-back that spans one is repeated. We found this by reading. `ReadBackIT` stages it on a real group.

## Cost

`lab bench --size 1GB --writes 100 --run cutline --steps backup,restore`, two shards of three, with and without the watch in turn. The 32-core
machine was **busy**, at a load average of 45 to 95. Server time is in core-seconds a GB.

| Shape | Version | Seconds without | Seconds with | Servers without | Servers with |
|---|---|---|---|---|---|
| 1 MB documents | First | 10.8, 14.1, 12.2 | 11.8, 10.7, 11.4 | 50, 52, 53 | 51, 55, 54 |
| Reference | First | 11.8, 20.9, 17.0 | 26.3, 20.9, 19.3 | 142, 152, 141 | 147, 152, 136 |
| Reference | Final | 18.5, 15.5, 16.9, 17.5 | 18.4, 22.5, 19.1, 18.4 | 141, 144, 141, 162 | 143, 148, 146, 156 |

The servers' means differ by 1% in the last row. Its median wall time is 9% worse, but runs of one build differ by more, so these runs neither
show nor rule out a cost of that size. On a quiet machine, with 2 GB and 100,000 writes, a load to a second took 23.8, 21.8 and 20.7 s
before this and the changes made beside it, and 20.1, 21.1 and 21.3 s after, in turn. So any cost is too small to see.

The servers' logs of operations above 100 ms show where the watch spends:

| Part of the watch, reference shape | Cost | Outcome |
|---|---|---|
| The searches | 0.2 to 0.7 core-seconds a GB | Kept |
| A pass over the collection, to [wait for prepared writes](reading-past-a-prepare.md) | 1.1 to 1.3 core-seconds a GB, and a second read from disk beyond the cache | Made only if a transaction is prepared, or the collection is under 4 MB |
| A majority write that dates the read-back | Such writes took up to 4 s during a fill | Index builds no longer wait for it |

## A wrong guess

"Any later write is a client's" forgot the TTL monitor. Staging held TTL indexes at the longest time there is, 68 years, and that still expires
the year 1, which Go and .NET use for an unset date. A backup that caught one such document would have failed every load that outlasted a pass of
the monitor. Staging now has a plain index, and the switch's `collMod` makes it a TTL index.

`--keep-ttl-paused` had the same flaw, and lost those documents. With it the index stays plain until `resume-ttl`. `collMod` cannot take a time
away, so a rewind loads such a collection. On 7.0.34, 8.0.23 and 8.3.7, `collMod` gave a time to each plain index that `createIndexes` took
with one (ascending on a capped collection, hashed `_id`, `2dsphere`), except a text index, which expires nothing and so is built with a time. On a capped collection 7.0 refuses both.

## Not covered

- A change under a partial restore's live name, after its rename. That is a client's own write, and applies on top.
- A direct write to a shard that does not own the document, if the server logs it as a migration's. No router shows it.
- Nobody searches a group's oplog between the end of its fill and the end of the slowest group's. If it wraps meanwhile, the leader
  folds and reads that group's staging again: right, but slow.

## What the search passes over

From a collection's read-back on, each group's oplog is searched about once a second, so only the last moments are left to search under the block. Migrations and range deletions are passed over, and so is a
direct write to a shard that does not own the document, if the server logs it as one of those. No router shows such a document.
