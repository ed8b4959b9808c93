# When to write a base, and how to find garbage

Figures here were taken on a 32-core machine shared with other builds and clusters (load 50 to 90), one run each.

## When to write a base
The goals pull against each other. A restore should read at most twice the live data plus an hour of log, which wants many bases. The store
should hold at most twice the log plus three images, which wants few. Both hold only if a base is written just when base + log reaches
twice the live data. Bases are placed at the ends of hourly layers, as a base in mid-hour would make restores read that layer from both sides.
The hard part is knowing the live size.

1. **Take it to be the base's size, less net deletes.** Simple, but it rewrites a shard whose log is all inserts, though that log *is* the live data.
   The compressed week stored 26.0 MB against a bound of 27.7 MB.
2. **Estimate it from counts** of inserts, inserted bytes and deletes (`experiments/live-size-from-counts`). 20.3 MB against 28.0 MB. I thought
   that counting only half of any gain made it safe. It did not: a restore read 1.90 MB against a bound of 1.57 MB. As far as I can tell from the
   workload, that shard was losing 1 KB shipments while gaining tiny scans that compress far better. No average describes two collections, and counts for
   each collection would not fit in a chain's state.
3. **Measure it** (chosen). Fold and compress 64 evenly spread pieces, but only when the last measurement less a generous allowance for deletes
   says a base might be due. 20.6 MB against 27.0 MB, and every second of the window was within the read bound.

The storage goal is not guaranteed. With a base *B*, log *L* in the window and *p* ≤ *B* of log before the floor, the total can reach
2*L* + 2*p* + 2*B* when the weekly full copy lands just after a compacted base, which is four images. Dropping that base would break the read bound. I kept the read bound,
because recovery time matters more.

## Finding garbage
- **A list of dead objects in the chain's state** is exact and needs no listing. But it misses failed backups' chunks, stale holders' leftovers and removed
  shards, each of which would need code of its own. I did not build it.
- **List, then subtract what is named** (chosen). One piece of code covers all of those, needs no lease, and serves `prune` and its dry run too. It is safe because
  a slot is reserved before it is written. Images moved under their group's folder, so that no agent lists more than its own group: by my count about 130,000 keys an hour at 750 GB.

The grace period lives only in the holder's memory. A takeover starts it again, which costs time alone.

Three holes turned up on rereading, none through a test. A holder could resume, from memory, a draft that the chain had already let go, and so name garbage. `delete` could remove a
backup while a compactor, going by an older ledger, dropped the log that the previous base would then need; the layers now record how far the log has expired, and readers ignore any base
from before that. And one damaged slice would have stopped its group's compaction for ever.

## What stays for ever
The first simulated week failed its storage check, 12.8 MB against 11.5 MB. The data took 8.9 MB. The seals of 952 injected takeovers took 2.6 MB, and old ledger versions 1.2 MB, around a database of 1 MB.
Seals cannot be deleted without unfencing their holders, and their size does not depend on the data's. The test now bounds them by themselves (one for each takeover, under 8 KiB; my first guess of 5,000 bytes was
too low with 29 bases) and applies the storage bound to everything else, the ledger included. The compressed week on real processes counts every byte.

## How a base is written
Over 32 MB, the live size comes from the sample. A base is written in up to six pieces of 256 MB at once, on half a core each, and saved after each such set. A merge of more than
about 120 overlapping runs goes through unnamed temporary files, a piece at a time. A base that was rewritten because its chunks overlapped is then removed.
