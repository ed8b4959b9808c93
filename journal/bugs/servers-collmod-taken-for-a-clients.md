# A new primary's `collMod` was taken for a client's

**How it showed.** A model that wrote none of the code ran `restore --except --method files` twice. The second blocked all writes for 2 to 3 s, though no client wrote to what it replaced. No data was lost.

**Cause.** The first restore resumed expiry with `collMod`. When the second restarted the members, the new primary logged a `collMod` of each such index, from 99 seconds to 99. That fits the server's habit of turning an expiry time that is stored as a long into an int.
The oplog does not say who sent a command, so the restore took the scope to be in use.

**Fix.** A `collMod` that only sets an index's expiry to what the entry says it was is no change of definition.

**Test.** `DefinitionChangeTest`.
