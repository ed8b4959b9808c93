# A deposed primary could date a backup before an acknowledged write

Found by reading, by a model that wrote none of the code. It was not shown with two primaries at once.

**Cause.** Each group's "now" was a no-op that one member acknowledged. A primary that has not heard of its successor still takes one, and dates it by its own clock.
The successor's writes can be later, within the same second or if its clock is ahead.

**Fix.** A group's part ends only once a majority has committed a no-op, under the election in which it was written. That costs about one journal flush.
The check that a shard's stored log is not ahead of its clock now refuses only on a majority's word, and the leading group's check no longer passes over a write concern error.

**Test.** `TailIT.aBackupsTimeIsNotThatOfAPrimaryWhichNoMajorityFollows`.

**What failed.** Asking for a majority at the part's start: a lagging majority must delay only the last step, and not the copy.

**The other uses** were read and left. A log's start and a copy's snapshot come after a read of the member, whose cluster time the no-op carries. An undo checks the term of what it read.
A restore takes its times after writes that a majority of each group confirmed, or as the start of a search, where an earlier one finds more.
