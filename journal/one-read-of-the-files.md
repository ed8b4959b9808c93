# The files are read once

**Problem.** In a restore of 48 shards of 27 GB, each member wrote 17.4 GB and read 33: once behind the writer, and [once more after the swap](second-read-after-the-swap.md).
On a volume with one cap for reads and writes, the first read halves the speed of the build. For 750 GB at 1 GB/s that computes to 16 minutes in place of 8.

The read-back did two jobs. It unpacked each page and compared its entries, which needs no disk. And it showed that the disk returns what it was given, which the second read shows again.

| Option | Read before the switch | Verdict |
|---|---|---|
| Read every batch back | All | Kept for a group with fewer than three sound voting members, and for a drill. They have nobody to sync a bad member from |
| Read none | Nothing | A disk that loses most writes would be found only when its server exits |
| **Read one batch in 16** | A sixteenth | Chosen. A disk that spoils one batch in a hundred is found within 1,600 batches on average, or 6 GB |

Every batch is still unpacked and compared in memory, so no processor time is saved. The top of each tree is always read back.
A group that goes on without a member already read all its files before they counted, and still does.

**The price.** A single bad write used to cost a second build. It now mostly costs that member an initial sync, after the restore. The server checks each block that it reads, so no answer is wrong meanwhile.

**Not measured.** The machines at hand have no volume with a shared cap. No test makes a disk return other bytes between a write and its read-back: tests flip the buffer, or the finished file.
