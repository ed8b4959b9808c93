# Undoing damage among good writes

## The problem

A bad deploy spoils some fields while good writes go on. In a trial of the old runbook, the second that it picked already had 1,782 of 1,976 documents damaged,
and restoring to it would have discarded the good writes of about 14,500 documents. The store holds every state of every document, so it can do better.

## The rules

A prototype judged rule sets on 20,000 seeded histories of one document, each against the same history without its bad writes. The mix was harsh on purpose.

| Rules | Right | Right but for field order | Wrong, listed | Wrong, silent | Invented |
|---|---|---|---|---|---|
| Go by the fields that log entries name, and merge arrays by position | 38% | 22% | 31% | 6.8% | 1.8% |
| Compare only the values at the two ends and now | 53% | 31% | 5% | 7.0% | 3.4% |
| **Compare the owning shard's states; an array is one value** | 76% | 6% | 12% | 7.0% | 0 |
| That, keeping appends to arrays, and subtracting the damage from every number | 78% | 6% | 6% | 6.9% | 2.8% |

The third never invents a value, so it was chosen, and a counter must be named. No rule removes the silent 7%, which are mostly writes that missed a deleted document.
With good writes inside the span, the span alone left 79% of documents silently wrong, and taking back only the write that made a document match left 0.9%. Hence `--bad`.

Holding transactions together lost. They chain through their documents, and in a simulation only 8 of 20,000 bad transfers could be undone. Splits are listed instead.

## The write

From the same prototype, on 150,000 documents and two shards, beside an application that wrote the same documents:

| Way | Rate | Lost writes |
|---|---|---|
| The rewind's blind replacements | 1 | 2,400 to 2,900 a run |
| **Read, merge and write in one transaction, straight to the shard, with `shardVersion`** | 0.81 | 0 |
| The same through a router | 0.50 | 0 |
| A conditional update for each document | 0.32 | 0 |

`$replaceWith` cut the oplog from 1,100 to 145 bytes a document, at the same rate.

## Choices that were reasoned, not measured

- **An operation of its own, not a restore method.** A restore's phases are about a write block, a dirty mark and a point of no return. An undo has none of them, and can stop anywhere.
- **Work is divided by id, not by shard.** A document's history spans shards, so each of 48 workers would have had to ask the other 47 logs. By id, each log is read once,
  and in return a worker writes to any shard and must seal them all.
- **A receipt in each transaction, not a last key in each lane.** Batches are halved, regrouped after a migration and handed to a router, so no lane stays in key order.
  Receipts also make the counts and lists exact after a cancel. An unknown commit needs no code: the holder gives up, and its successor reads the receipts.
- **Earlier undos are recognised in the log, not by their arguments.** The natural second run has other arguments: it adds `--counter` after seeing the conflicts.
- **A value that is changed and changed back is listed afterwards, not prevented.** The live document cannot show it, and making each batch wait for the log would hold its transaction open.
- **An id under another shard key is a conflict.** Following it changed a different document with the same `_id`. A second run has the log, which tells the two apart.

## Wrong guesses

- **"An earlier undo left the document as it was, so it is done."** A counter can be at its old value by chance. A seeded mix of runs, reversals and increments found that on its fifth seed.
- **"An earlier undo changed a counter by exactly the damage, or the document is a conflict."** After a wrong undo and its reversal, 2 of 400 histories on a cluster were needless conflicts.
  Their changes are now summed, and an undo's write that its reversal follows directly counts as none.
- **"Pieces of 8 MB of log are fine enough to share out."** An update logs about 35 bytes, so 500,000 documents were three pieces, and a rounded estimate once gave them all to one worker.
  That run made half of the rewind's rate. With even shares it passes it; [performance](earlier-figures.md#undo) has the runs.

## What stops each race

A holder's *horizon* is the time up to which it reads from the store. It reads the primaries' oplogs after that.

| Risk | What stops it |
|---|---|
| A client writes between the read and the write | The server aborts the transaction. It is tried again in halves |
| Before the read, a client changes a field and changes it back, changes a shard key, or reuses an id | With the batch locked, the holder reads the oplog to its end. If that changes a merge, it aborts and tries again |
| Those writes, to the documents that it has yet to reach, outgrow an eighth of the holder's memory, or a shard rolls back | The holder gives up its lease. Its successor has a later horizon |
| A range moves | Commands go straight to the shard with its `shardVersion`, so the shard refuses them. Documents that change shards go through a router |
| The collection gets a new UUID | Every command names the old one, so the server refuses it. The holder gives up its lease, and its successor sees in the log whether the new one is a moved copy. A document that differs in the copy is listed |
| A replaced holder wakes up | Each transaction updates a document in `admin.cutline.undo` that names the holder's token. A successor first claims those, in every group |
| A successor repeats a write | Each transaction also inserts a receipt there, which lists its documents. The counts and lists come from the receipts |

## Where its state is

In one transaction for each batch, a worker reads the live documents, merges and writes. With the batch locked it reads the oplog to its end, and tries again if that changes a merge.
The transaction names the holder's token in `admin.cutline.undo`, and leaves a receipt there. The undo's row is `undo/ID` in `cutline.state`, and its lists are under `undo-list/ID/`.

## Who makes the plan

Agents divide the ids, both for the undo and for a plan of over 8 MB of log. The command makes any share of a plan that they leave.
