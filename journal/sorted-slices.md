# Decode the log when it is written

## Problem

The first plan stored oplog entries intact, and turned an hour of them into sorted runs at each hourly backup. Working
through `get` showed the flaw. An id does not say which shard holds it, so a lookup in the current hour would have to
download and decode up to an hour of raw log from all 48 shards: about 500 GB.

## Options

Both were run on the last 85,000 entries of one shard's oplog under the Tollmere load, 7,500 entries a slice, with
`experiments/raw-slices`. Times are process CPU seconds in the last three of four rounds, on a busy shared machine.

| | Entries intact | Sorted runs |
|---|---|---|
| Stored bytes | 3,779,769 | 2,299,749 |
| CPU to write | 0.07-0.10 | 0.31-0.99 |
| CPU to read everything in key order | 0.30-0.52 | 0.05-0.16 |
| Bytes read to look up one document | 3,779,769 (all of it) | 117,667 |

## Choice

Sorted runs. The work moves from recovery, where it is waited for, to the log holder, where at 3,750 writes/s it is about
2% of a core. There is also one stored format instead of two, and no reader has to carry open transactions from one slice
to the next: a transaction's changes are written in the slice that holds its decision.

That made the hourly backup simpler than planned. Slices are merged all the time by a job of their own, so the hourly
backup is only a cut, and takes the same time whatever was written.

## What it costs

- A bug in the decoder cannot be mended afterwards from the stored log. The documents and diffs are stored byte for byte;
  what is dropped is session data, wall times and no-ops.
- A successor rebuilds open transactions by reading the oplog again from the oldest one's first entry. If that entry is gone,
  the log has a gap, even though its last entry may still be there.

## Not built

Putting the slice inside its chain link would save one PUT every 2 s. It would also give runs a second kind of home, with
offsets, and a large transaction would not fit. Slices go to slots like every other run.
