# Data that waited in memory could change unnoticed

Found by a model that wrote none of the code, by reading it.

- **How it showed.** Only with planted flips. One bit of an index entry, changed while the entry waited in a sort's buffer, reached the index. All members' digests still agreed.
- **Cause.** The digest is taken before the buffer, and the sort's own sum was taken when the buffer was spilled. Only their counts were compared.
- **Fix.** An entry is summed as it enters the buffer. That is the same work, done sooner.
- **Test.** `ExternalSortTest.noticesABitThatFlipsWhileItsEntryWaitsInABuffer`.

We then looked at every place where a build's data waits.

| Where | For how long | Before | Now |
|---|---|---|---|
| A store's block, in the read-ahead | Seconds | Checked on arrival, and its frame has no checksum. Only the digests would have differed, and a compaction has none | Checked just before it is unpacked, and fetched again if it fails: `DamagedRunTest` |
| A batch's separator, until the top of the tree is written | The whole build | **Nothing.** The top was compared with the same memory, so searches would have gone to the wrong page | It has a checksum: `TableFileTest` |
| A page, a batch, a spilled run | Up to seconds | Checked | The same, also in the form that goes to another member |
| An unpacked block of a layer, which the merge is slowly passing | Under a second, and 32 KB a layer | The digests differ | The same |
| Documents that wait for a server's keys | A few round trips, and 512 KB a thread | The digests differ | The same |
| A run's index, and the known words of text indexes | Up to the whole build | The digests differ | The same |

The last three rows rest on each member building for itself. [Checking one build](../checking-one-build.md) says what takes the place of that.
