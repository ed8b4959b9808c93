# Copying a member's files, against writing them

## The problem
The usual fast restore copies one member's files and has the server replay the oplog on them. Writing files from the fold is far more code, so it had to beat that.

## Figures
One member on an idle 8-core virtual machine: 3.9 GB with two secondary indexes, then 194,000 writes with Zipf keys. One run each, and both results equalled the source.

| Step | Seconds |
|---|---|
| [Copy and replay](../experiments/copy-and-replay): copy and sync 4.4 GB of files, which include the oplog | 19.7 |
| Start a standalone, put in the 148,000 entries since the checkpoint, and stop | 5.0 |
| Start, and replay them | 11.3 |
| Checkpoint and stop | 3.8 |
| **In all, with no download and before it rejoins its group** | **39.8** |
| **`cutline restore --method files`, the whole command, in place** | **16.8** |

That is 2.4 times. The copy went through the page cache, which is slow to fill on this machine. With direct I/O the same disk copied 550 MB/s, which would make it 8 s, the whole 28 s and the lead 1.7 times.
At that rate a plain copy of the finished files, about 2.6 GB, would take 5 s.

An earlier prototype restored a whole group of three machines, with 10 GB and 349,000 writes. It took 179 s over links of 54 to 96 MB/s, and 64 to 68 s with the files already on each member.
On like machines and links, [files](recovery-time.md) now restore 7.9 GB in 58 s and 23 to 26 s.

## Why it lost
- **Replay costs pages, not operations.** In that prototype, updates to 1.8% of the documents rewrote 69% of the collection's file. So the time grows with the image's age: by computation, an hour of log on 750 GB takes
  about half an hour, and a day's is slower than a load. The fold pays about 1 core-s/GB for 68 hours.
- It needs the raw oplog stored beside the sorted one, and a second kind of image that is a third larger.
- The shard count and the server's version must match, and one collection cannot be restored alone.
- Counts stay as they were in the image, and a missing entry gives wrong data with no error.
