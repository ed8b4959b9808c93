# Erasing a document from a history

**Problem.** A deleted customer stayed in a layer after `history` said that nothing was kept, and any restore brought them back. A group that hardly
changes never reached the 336 layers that call for a new base, so there was no date at all.

## Getting the bytes out

| Option | Cost |
|---|---|
| Rewrite every object that holds the document | Objects never change, and Object Lock forbids it. It would also make earlier times inexact |
| A key for each document, to be destroyed | A key store as large as the data's index, and no compression across documents |
| A base after each `forget` | 750 GB a shard for each day with a request, and the old base must stay for the window anyway |
| **A base at the floor, once a layer has been below it for `--retain`** | At most one base a group in each `--retain`, and none where a weekly full backup makes one. It needs no list, so it bounds every delete |

`ErasureDeadlineTest` lets a group go idle after its writes, and finds none of its earlier objects at the stated date.

## Keeping them from coming back

Leaving the documents out in the reader would have been one change for every command, with no moment at which they are back. But a restore would then no longer be exact at T,
and a restore by files records that a collection *is* its source at T. So the restore is proved first, and deletes afterwards.

Those deletes would fail a second proof, as they look like a client's writes. So the leader saves the proof in the state row before it sends any, and a successor goes on from there.
They go through the command fence, because a late one could otherwise take a new document with the same id. The ids never enter the control tables, which an operator's login can read.

An erasure covers a span of times, and not an id for ever. A customer who returns under the same id is restored like any other. For the same reason `forget` refuses a document that still exists:
later times would hold it. A restore adds a span of its own, for the seconds in which the document was back.

It follows a collection by name and by every UUID that has had the name. Following the names of those UUIDs in turn would reach, through a reused temporary name, collections that have nothing to do with it.
