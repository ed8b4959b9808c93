# Writing table files, and swapping them in

Figures are from a 32-core machine that other builds shared (load 60 to 90), so core-seconds count and wall times do not. [The format](../docs/table-files.md) has its own page.

## The problem
A first trial writer showed that the server accepts files that we write. It could not have run at 750 GB: it kept every leaf's address until the end, about 1 GB
(computed), read the files back in a second pass, and could not resume.

## The batch
One idea answers all three. Each write of up to 4 MB holds some neighbouring leaves **and the internal page above them**, so it is a whole subtree.

| Needed | With batches |
|---|---|
| Memory | One address and key for each write: some 200,000 at 750 GB, in place of 20 million (computed) |
| Read-back | The thread that wrote a batch reads it into the same buffer and walks it, with no other page. Nothing is left for the end but the top few pages |
| Resuming | The saved state is the file's length and that list. Reopening truncates |
| No gaps | A batch takes the next bytes of the file, so the extent list is one extent |

The internal page holds its leaves' offsets, in a variable number of bytes, so its size is not known until the batch has its place. It is therefore built under the
table's lock. A second write of 4 KB for each batch was the alternative, and was not tried.

Parts are placed by their first key. The first design gave each an ordinal, which the caller would have had to keep right across a restart for no gain.

**Record ids** come from a counter in blocks, so they are nearly dense and not repeatable. Repeatable ids need each piece's count before it is written, which means
holding the piece and copying each document twice. Members are compared by a hash that leaves the ids out instead.

**The read-back's hash** is taken from the entries as they come in, not from the page, so it also catches a page that was built wrong and then checksummed.
It is CRC32C through a mixing step: the processor has an instruction for it, and the mixing keeps two errors from cancelling in the sum.

## Cost
The writer alone, warm, on 8 cores with `O_DIRECT`, with the write, the read-back and the sync. The input was 1,000-byte values of random words, or 30-byte keys. One run each.

| Table | core-s/GB of input | File, as a share of the input |
|---|---|---|
| Records, no compressor | 1.3 | 1.03 |
| Records, snappy | 3.0 | 0.73 |
| Records, zstd level 1 | 4.9 | 0.43 |
| Index | 3.3, or 96 ns an entry | 0.69 |

Uncompressed, it wrote and read back 640 to 980 MB/s, while `dd` wrote 720 and read 1,300 in the same minute. So the disk is the bound. Preallocating the file, which might
let ext4 overlap its writes, was not tried.

## The swap
- **`WiredTiger.backup`, not a new `WiredTiger.wt`.** After a crash the journal's records would replay over metadata that we wrote. With that file they are ignored.
- **The lock is polled.** A blocking `flock` cannot be interrupted from Java, so an abandoned wait would leave a thread that takes the lock at some later restart.
  Losing the race with a supervisor costs only another restart. Every rename first checks that `mongod.lock` is still the file that was locked.
- **The barrier names its own work folder,** so an agent can finish a swap knowing only the data folder.
- **Files get the owner of those that they replace.** An agent that runs as root would otherwise leave a member that cannot open its tables.
- **Setting aside moves only the engine's files.** The plan was "everything but the lock", but people keep key files and logs in a data folder, and the set-aside
  folder is deleted later. A journal on its own disk is copied, synced and then deleted. A swap across filesystems is refused instead: the copy could fill that disk with the barrier up.

## What went wrong
- The reader refused the server's own metadata. A value with timestamps also carries a repeat count, even of one, and I had taken that for a column store's. Our own files have no such
  cell, so 184 round trips had passed. The test now reads the server's tables, writes them again, swaps them in, and lets the server judge.
- `validate` with `full` skips its check of a file that is busy, and still says valid. The test repeats it until the check has run.

## Not tested
A power cut in the middle of these renames: the tests stop the swapper at every step, but the page cache survives. A server that runs as another user than its agent.

## What the read-back catches

| Checked, from the disk | Catches |
|---|---|
| Every block's checksum | A lost, torn or misplaced write |
| Every page, decompressed: its cells end where it does, its keys rise between their separators, and a hash of the entries equals one taken as they came in | A page that was wrong before it got its checksum |
| The top leads to every batch, in order, and the extent list covers just the tree | A lost batch; space that the server would reuse |

Past 64 MB a file is allocated up to 128 MB ahead, so that its writes and reads can overlap.
