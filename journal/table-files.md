# Writing table files, and swapping them in

Figures are from a 32-core machine that other builds shared (load 60 to 90), so core-seconds count and wall times do not. [The format](#the-format) is at the end.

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

## The format

These are WiredTiger's files as `wiredtiger/` writes them. None of them goes to the store.

### What a table must be

The server creates each table, and Cutline replaces only its file and its checkpoint. Any other setting is refused by name, and changes nothing.

| Setting | Accepted |
|---|---|
| `block_compressor` | `snappy`, `zstd` or none. Indexes are written uncompressed |
| `app_metadata` | `formatVersion=1` for records. For an index, the version of the entries that were built: 8, or 14 if it is unique |
| `key_format`, `value_format` | `q` or `u` for records and `u` for an index; `u` |
| `allocation_size` | 4 KB |
| `encryption`, `collator`, `huffman_*`, `tiered_object` | None |

### The file

```
header (4 KB) | batch | batch | ... | upper internal pages | extent list
```

A **batch** is up to 4 MB of neighbouring leaves, followed by the internal page above them. Batches lie in the order in which threads finished them, with no gaps.
So the extent list has one extent, and nothing is free. An empty table is the header alone.

| Page | Holds | Size before compression |
|---|---|---|
| Leaf of records | Record ids and documents | About 60 KB, aimed at a block with little padding; 32 KB with no compressor |
| Leaf of an index | Keys with their shared prefixes left out, and type bits | Just under 16 KB |
| Internal | Pairs of a separator and a child's address. The first separator is one unused byte | As its batch needs; above that, up to 16 KB |

A larger entry gets a leaf of its own, so there are no overflow blocks. No cell has a timestamp or a transaction id. A leaf's write generation is 1, and each level adds one.

Each page is one **block**, padded with zeros to a multiple of 4 KB. Its header is little-endian:

| Offset | Bytes | Field |
|---|---|---|
| 8 | 8 | Write generation |
| 16 | 4 | The page's size before compression, with this header |
| 20 | 4 | Number of cells; for the extent list, of bytes |
| 24 | 1 | Type: 7 leaf, 6 internal, 1 extent list |
| 25 | 1 | Flags: 1 compressed, 2 every value is empty, 4 none is |
| 27 | 1 | Version, 1 |
| 28 | 4 | The block's size |
| 32 | 4 | CRC32C of the block, with this field zero |
| 36 | 1 | 1: the checksum covers the whole block |

Cells start at 40. A compressed block keeps its first 64 bytes plain; an 8-byte length and the compressed rest follow. A page stays plain unless that saves 4 KB.

| Cell | Contents under 64 bytes | Longer |
|---|---|---|
| Key | `length << 2 \| 1` | `50`, packed(length − 64) |
| Key with a prefix left out | `length << 2 \| 2`, the prefix's length | `70`, the prefix's length, packed(length − 64) |
| Value; an empty one has no cell | `length << 2 \| 3` | `80`, packed(length − 64) |
| Child | `30` for a leaf or `10`, packed(length) | |

A **packed** integer is `10xxxxxx` for 0 to 63, `110xxxxx` and a byte for 64 to 8,255, and otherwise `1110nnnn` and n big-endian bytes of what exceeds 8,256.
An **address** is three of them: offset / 4096 − 1, size / 4096, and the block's checksum.

### The read-back

Files are written with `O_DIRECT` where the filesystem has it, and otherwise through the page cache. Each batch is read again as soon as it is written.

That checks every block's checksum, every page's cells and order of keys, a hash of the entries as they came in, and that the top and the extent list cover just the batches.
It cannot tell whether an index key is the one that the server would make. The [sample check](../docs/indexes.md#who-makes-the-keys) does that.

### The steps of a swap

The agent holds `mongod.lock` throughout, so no server runs. It reads `WiredTiger.turtle`, the metadata, the catalog and the table of counts, and then:

1. In its side folder it writes new counts, the metadata as text with the new checkpoints, and the list of renames. It gives each file the owner and mode of the one that it replaces.
2. It raises the **barrier**: a `storage.bson` that names the engine `cutline_is_swapping_files_so_start_its_agent`. A server that starts now logs that name and exits.
3. It renames the files into place. The metadata becomes `WiredTiger.backup`, from which the server rebuilds its own.
4. It puts the real `storage.bson` back.

After a crash or power loss before step 2, the member is as it was. After that, its agent finishes from the list when it next starts. The journal is never touched.

Setting a member's files aside uses the same barrier. It moves only the storage engine's files, so a key file or a log in the data folder stays.

The side folder must be on the same filesystem as each table that it replaces. `directoryPerDB` and `directoryForIndexes` work, unless such a folder is a mount of its own.
