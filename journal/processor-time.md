# Less processor time for each member

**Problem.** A member of a group that [builds once](build-once.md) spent 6.7 core-s for each GB, and 1.6 GB/s on eight cores needs 5.0. On two cores the members were busy throughout, and their builds began slowly.

Unless they say otherwise, figures are core-s of all three members together, from async-profiler, for a shared build of 7.9 GB with two threads and 500 MB each.
The machine had a load of 90 to 260 on 32 cores, and each figure is one run. Snappy and zstd took 38.8 to 39.4 in most of them, which shows that they can be compared.

## Where it went

| Part | Before | After | The least that it could be |
|---|---|---|---|
| Unzstd, snappy, and unpacking each leaf to check it | 39.2 | 38.9 | The same: these are the bare libraries |
| Compilers | 36.2 | 16.1 | Nothing for each GB |
| Fold, keys and pages of records | 24.4 | 25.1 | About 5 |
| Files, in a tmpfs and all read back | 12.5 | 11.2 | The same: it is the kernel's |
| Batches between members | 13.4 | 13.8 | About 8, for the kernel and the cipher |
| Sorts, their transfer and merge | 18.3 | 18.8, before the last row below | About 4 |
| The store's client | 15.6 | 15.2 | About 2 |
| Collector | 8.9 | 6.0 | |
| In all, with what is not listed | 183 | 162 | About 70, or 3.0 a member and GB |

Apart from the compilers the profile is flat, so there was no one large cost to remove.

## What each change gains

| Change | Before | After |
|---|---|---|
| [Little inlining](cold-builds.md) up to 64 GB of disk, and not only to 5; with the next row. The optimising compiler | 27.8 | 8.3 |
| That compiler leaves start-up code and the store's client alone. Its time, at 2.1 GB | 8.3 | 6.3 |
| The start-up cache is made from a build that shares. Start-up and the quick compiler, at 2.1 GB | 10.1 | 8.3 |
| A small heap has a large old generation, and moves a survivor there at once. The collector | 10.8 | 5.6 |
| Recent batches lie in slabs that are used again. The collector, at 2.1 GB | 2.5 | 1.6. No gain showed at 7.9 GB |
| Leaves of 60 KB in place of 48. GB between members | 9.28 | 8.96. Snappy alone gives 2% of that |
| Blocks are checked where they lie | 1.0 | 0.7 |
| Runs leave out shared prefixes, and merge by offset-value codes. Merging and writing a text index of 400 MB of prose | 7.4 | 3.9, and 0.8 more to make the runs. **No gain for plain indexes** |
| Short keys are copied and compared by words, and a run's next lines fetched together. ns an entry to merge and write 4 million codes | 180 | 116, 137 |

Little inlining made Cutline's own code about a tenth slower, which is 0.13 core-s a member and GB. So it should pay up to about 50 GB of documents. With a text index it won by more: 37 against 51 for 400 MB, as hot code waited less for the compiler.
Spill files shrank by a quarter for codes and by 44% for text. The bytes between members did not, as snappy had already found those prefixes.

## Whole restores

[Those of 2 and 14 GB](build-once.md#with-less-processor-time) are beside the earlier ones. In turn with de612f54, which is just before these changes, 2 GB on three members of a quiet machine took 7.6, 8.4 and 8.2 s against 8.5, 8.8 and 8.3.
A member used 24 to 25 core-s against 25 to 27. That version also had the other changes of that hour, and the ranges overlap.

One member restored 1 GB of prose under a text index for 86 and 90 core-s, in turn with 58da9248's 149 and 154, on the busy machine. **That is 58%, and the goal is half.**
Making keys and sorting them are now most of it, and both wait for memory.

## What failed

| Guess | Result |
|---|---|
| The cached profiles make the JVM compile too much | Without them that compiler took 10.6 in place of 8.1 |
| Milder limits on inlining | 17.3 in the compiler, for 3 less elsewhere |
| G1 for a heap of 500 MB | The collector took 4.3. But a reply of just over 512 KB takes a whole region, and such a heap has no room for that |
| A smaller heap at 14 GB, as fresh memory is slow | With 1.1 GB, whole restores took 18.9, 18.4 and 20.7 s, against 16.2, 16.9 and 17.8 |
| Huge pages for a small heap | 2 GB took 8.8, 8.6 and 8.5 s, against 7.6, 8.4 and 8.2 |
| aircompressor's snappy packs tighter | By 1.3%, and it unpacks 13% more slowly |
| zstd over the leaves, for the way between members | 6% fewer bytes for 1.1 s a GB, before unpacking twice. That is more than even a tunnel on the same cores saves |
| Ranged reads past the AWS SDK's pipeline | Not built. The pipeline is about 1 core-s a member, and a second way to sign and to fail is not worth that |

Merging each index once was not built either. It would spare two thirds of the merges, and send more bytes over links that are already dear.
