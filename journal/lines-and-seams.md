# Lines and seams

Bases used to be ordered by time alone, as if the log and a copy from the database always agreed. They need not: a standalone member, a rolling index
build and an exclusion all leave the log short. Six bugs came from that.

**Lines.** A compacted base records the start of the copy that it descends from. `archive/Lines` drops those that a newer copy overrules, before any
other code sees the list. So choosing a base, retention and the checks did not have to change. Pausing compaction during backups was rejected: it leaves a race, and
does nothing for `delete` or for withdrawals.

**Seams.** Refusing every span with a copy in it would end `undo` once a week, and the log cannot show what it lacks. So the two sides are compared. The compactor
does it once, from the store alone, because the copy reads in storage order and has no cheap way to look each document up. A reader that comes earlier compares what it needs, or takes another route.

**Older stores.** Their bases have no line. Preferring every copy to them would be simple, but a compacted base can be all that is left of a sorted copy, or of the source
of a restore by files. So only those that may have been folded during a backup are overruled, with their heirs as far as neither can be the case. Each of the others
is treated as a seam. An overtaken copy that the older release had already sorted or expired cannot be recognised; a full backup after the upgrade ends that.
