# Runs say that they hold no irregular document

**Problem.** An update is ambiguous only on a document that repeats a name or misnumbers an array. The log reads each document again after an array edit, an `$unset` or an `updateMany`.
What it had no time or no snapshot for, the next backup and the self-check each folded from the store, though almost no cluster has such a document.

| After | Before | Now |
|---|---|---|
| 40 s of array edits over 4,000 collections, with the store 20 ms away: the hourly backup | 26 s, at 3,300 writes a second | 4.4 s and 1 MB, at 1,800 a second |
| 10,000 `$push`es during a store outage: read back of a 179 MB image | 371 MB | 13 MB |

These are single runs on a busy machine, which held the second run's writes back.

| Option | Verdict |
|---|---|
| Send the reads side by side, and share one "examined through" mark | Halves the bytes at best. Not built |
| A list of the collections that ever had one, in the log's state | Every link repeats it. Images, fills and older agents must all keep it true, and a lost name gives a backup that cannot be restored. Not built |
| A mark in the run's own index | A new version of the run format, which older releases refuse. Reading it takes a request a run. Not built |
| A mark in the run's reference | Chosen |

`RunWriter` sees every document and diff that is ever stored, so there is one place to check. A diff with regular values keeps a regular document regular, so a key whose runs are all marked needs no look.
The mark says "none", and an older release that drops it only brings the lookups back. One irregular document costs the key range of its run.
A reference that is recovered from a run's index has no mark, so references are equal without it. Otherwise the run would pass for another, and so for damaged.

**What it costs elsewhere.** The check takes 0.8 to 0.9 core-s for each GB of 1 KB shipments that is written into runs, beside about 10 for a full backup's agent. Skipping the sort of names by a bit mask gained 6%, and was left out.

## A flood of updates

At the design load the log's reads are under 1% of the members' work, so at first it went on looking. But an `updateMany` has no session, so each of its documents was read back, at ten times the member's cost for the oplog itself.

Past 2,000 candidates in a slice, the log now passes over those of a collection that it takes for regular, and notes them as unexamined. So the search remains the proof, and a wrong guess costs restorable seconds and never an answer.
Two sources make the guess. The holder checks each version that it stores. For what came before, it asks the store once which collections an unmarked run or a fill's source reaches, and again every ten minutes of flood.

| Option | Verdict |
|---|---|
| Pass over every update of a regular collection | Each backup and self-check would then read manifests for the notes, which costs more than a few reads |
| Leave out the note, as the guess is nearly a proof | A later image from a member that differs can still bring such a document |
| Learn from the marks of the holder's own runs | Six slices are on their way, so the answer comes too late for the next update |
| Ask the store for each collection | A migration of thousands of collections would ask thousands of times |

The decoder used to report a diff before it had emitted the inserts of the same entry. A transaction that inserted such a document and then updated it would have been passed over, so the order is now the other way round. `FloodsOfUpdatesIT` has that case.

1.5 million `$inc` by `updateMany` in a backlog, with the store 50 ms away and everything on 8 cores of a machine at a load of 75 to 90. One run each, and `verify` passed.

| | Before | After | A bare cursor |
|---|---|---|---|
| The member's core-s a million | 12.1 | 0.7 | 1.0 to 1.6 |
| The agent's | 21.9 | 11.2 | |
| Updates a second | 78,000 | 179,000 | 730,000 to 820,000 |

The check of each version costs the reading thread a sixth more for inserts of 100 bytes.

## Timings

The hourly backup after `$push`es that the log read too late, on the machine of [the rewind's timings](rewind-from-snapshot.md#timings), with the arguments `400000 10000 outage`. One run each.

| Documents; updates | Before | Now |
|---|---|---|
| 40,000; 1,000 | 1.7 s, 18 MB | 1.4 s, under 1 MB |
| 400,000; 10,000 | 2.8 s, 412 MB | 1.6 s, 147 MB |

The benchmark then took a second full backup just before, and the larger runs probably counted its comparison with the first. Without that backup, the larger one reads under 1 MB. That was run on a busy machine, and took 3.0 s.
