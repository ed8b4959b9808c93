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

**The log still looks.** It could skip its reads too if it knew all of its group's runs to be marked. But an image or a fill can bring an irregular document in behind its back, and an update that it
then passed over would cost restorable seconds. Its reads are under 1% of the members' work.

## Timings

The hourly backup after `$push`es that the log read too late, on the machine of [the rewind's timings](rewind-from-snapshot.md#timings), with the arguments `400000 10000 outage`. One run each.

| Documents; updates | Before | Now |
|---|---|---|
| 40,000; 1,000 | 1.7 s, 18 MB | 1.4 s, under 1 MB |
| 400,000; 10,000 | 2.8 s, 412 MB | 1.6 s, 147 MB |

The benchmark then took a second full backup just before, and the larger runs probably counted its comparison with the first. Without that backup, the larger one reads under 1 MB. That was run on a busy machine, and took 3.0 s.
