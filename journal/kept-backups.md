# Kept backups

**Problem.** An operator who must keep month ends for years could only raise `--retain`, which keeps every second.

| Option | Stored for each kept backup | Why not |
|---|---|---|
| Keep its base and the log up to its time | Up to two images | With a weekly base, daily backups keep six days in seven of the log. And release 0.1.0 sweeps whatever the ledger and layers do not name |
| Make it a full copy from the database | One image | Reads 36 TB from production each day |
| Fold a base at once | One image, from the first day | A week of daily backups is seven images of times that the log still gives |
| **Fold a base when the floor reaches it** | One image, from then on | The floor waits for some hours |

These sizes follow from the design; they were not measured at size.

**Where the list is.** Release 0.1.0 rewrites the ledger and the settings without the fields that it does not know, and deletes only in the log, layers and image folders.
So the list is a sequence of its own, and each base has a chain of its own. The policy is in that list too. Were it in the control tables, a new cluster's first `init`
would have expired seven years.

**Spans, not counts.** "Keep 12" needs no clock, but gives no date by which an erased document has left the store. Expiry uses the floor's clock, which takes two wrong clocks to hurry.

**What the simulation showed.** Nine weeks of three groups, with nine safeguards taken out in turn. At first one went unnoticed: with no one writing a removed shard's base, every
backup stayed restorable, because the floor simply stood still for a month. The reach of the log is now checked at every step, and `status` warns of the same.

**Left out.** Kept backups share no data, and the self-check lists their objects without reading them. Reading a hundred images three times a week would be most of an agent's work.
