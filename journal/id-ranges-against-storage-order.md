# `_id` ranges against storage order

## Problem

A copy must be fast, and must continue on another member when its holder is lost. `_id` ranges mean the same on every member,
but with random ids each document is a separate trip into storage. Storage order is always fast, but record ids differ between
members, and may change on one member after a crash or a rollback.

## Options

One `mongod` 8.0.23 with 256 MB of cache, 1.2 GB of 1 KB documents, files in the page cache, six workers, the directory server
on the same disk. **The machine was busy with other work: a load of 60 to 75 on 32 cores.** Trust the CPU figures more than the times.

| Ids | Order | MB/s | Member's CPU, s/GB | Agent's CPU, s/GB |
|---|---|---|---|---|
| Ascending | `_id` ranges | 390 to 400 (290 in a new agent) | 3.8 | 7 to 8 |
| Random UUIDs | Storage | 235 to 290 | 4.0 | 11 to 13 |
| Random UUIDs | `_id` ranges ([experiment](../experiments/id-ranges-only)) | about 60, cancelled after 17 s | about 94 | not taken |

The last row flatters `_id` ranges, as no read reached the disk. `mongodump` took 8.2 s for either set. The whole `cutline backup`
command took 3.8 s with ascending ids and 5.1 to 6.4 s with random ones.

On two one-member shards with new agents (`cutline lab bench --members 1 --steps backup`, one run each), 1.2 GB took 4.3 s against
`mongodump`'s 8.4 s, at a load of 35 to 50, and 2 GB took 10.3 s against 12.3 s, at a load of about 64. So the goals of twice
`mongodump` and 500 MB/s were not shown. Cutline compresses and syncs what it writes, and uses five to six times the dump's own CPU,
so a machine short of cores holds it back more. That is a guess until it is measured on a quiet one.

Storage order for everything was not built. Its runs overlap, which every reader pays for, and each takeover would need a comparison.

## Choice

Both, for each collection. Eight covered index scans of 256 keys, from sampled ids, show how far apart neighbours lie in
storage. If jumping between them would cost more than reading them, the collection is read in storage order. Clustered
collections and those of up to 8 MB always go by `_id`.

A storage-order run claims only that its documents are copied. A successor sorts the committed keys and its own `_id` index on
local disk, and copies the 128 KB pieces of its own storage that hold a missing key. A key filter would be cheaper, but one false
positive is a lost document. A holder claims that such a collection is finished only after checking that its member has the same
process id and rollback id as at the start.

`ResumeIT` copies 100 MB under writes at 20 MB/s, with two takeovers, each of which loses one upload:

| Ids | Read again, in two runs |
|---|---|
| Ascending | 12.4 and 15.3 MB |
| Random | 10.9 and 3.3 MB |
| Random, collated | 9.2 and 10.8 MB |

The comparison reads back the collection's committed runs and needs temporary space for its keys. It was not timed at scale.

## What went wrong

- **`min` without `max` stops short of MaxKey**, on 7.0, 8.0 and 8.3. I saw the document go missing in a probe, blamed the `$ne`
  filter beside it, and removed that. The test of every collection kind was then one document short. An open range now reads its
  last document by itself, which also stops it from chasing inserts.
- **Compression was not the thing to tune.** It is about 60% of the agent's profile, but zstd's fast levels were no faster on
  32 KB blocks (200 to 220 MB/s either way) and stored 11 to 19% more.
- **Held documents kept the collector busy**: 2.1 s of pauses in an 8.6 s copy. They now wait in reused pages. Later runs showed
  1.1 to 1.6 s, under a different load, so the gain is not well measured.
- **Workers queued behind each other's commits.** One link for each chunk would cap a copy at 8 MB for each round trip to the store.
  A link now takes every chunk that is waiting.
- **A member cannot tell that it trails the majority**, as its commit point never passes what it has received. The first check
  relied on that. It now asks the primary.

## Capped collections on 7.0

7.0 refuses to read them at a snapshot. A majority read has no single time, and a diff must never be applied twice. So each batch is
read between two majority points, the oplog in between names the documents that were updated, and those are read again alone until
they hold still. A successor copies a capped collection again from its start, with higher ordinals, so its order wins.

## Not done

- A manifest is one object of at most 64 MB. By arithmetic that is about 190,000 runs: 1.4 TB of 1 KB documents in a group, and
  less with small ones. Beyond it the backup fails by name.
