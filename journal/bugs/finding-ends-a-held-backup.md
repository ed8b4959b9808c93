# A finding about one collection deleted a whole held backup

Found by a model that wrote none of the code.

- **How it showed.** The self-check withdrew one collection back past a `backup --keep 7y`. That backup then expired with the log, for every collection.
- **Cause.** `Keeping` took any finding for a hole in the whole window.
- **Fix.** A held backup gets its bases unless data is missing, and the withdrawal goes on applying to it. A document that cannot be folded is stored blank. Readers refuse such an image, those of 0.3.0 too, so putting the times back cannot hide the hole.
- **Not chosen.** Only ignoring the finding. After an ambiguous update the base could never be written, and the floor would wait for it for ever.
- **Damage** to one object before the bases were written still ended the whole backup. `compaction/Salvage` now reads each collection of that group once, keeps those that it can read, and withdraws the others, which get a blank document. Only without the group's catalog or the routing tables is the backup [lost](../done-backups.md), so that the floor goes on. At first those withdrawals had the reason of a damaged base, which `verify` would have lifted.
- **Later**, a reading of that fix found three more losses. A salvaged base lacked what an unfinished `dropDatabase` had dropped. Unreadable accounts ended the backup, and now only they are withdrawn. So did a shard's own `admin` tables, which no restore reads.
- **A wrong answer.** After `withdraw --reverse`, `get` said that a lost collection had no such document, as only a scan met the blank. Its catalog entry is now marked, and `GroupAt` refuses every read of it.
- **A lost run of the log** counts for every collection between its first key and its last, so it usually seemed to hold the shard's table of DDL commands, and ended the backup. `compaction/TableFromLaterBase` now takes such a table, a routing table or a database's views from a later base, if the log up to that shows that no row of the backup's time has changed.
- **A lost run that spans the backup's time** still ended it, as a model that wrote none of the code showed. No later base can then vouch for the table of DDL commands, or for the version. The first guess was that runs would have to list their collections. They need not: a database needs no such table if every group's catalog and its routing rows were the same once those commands must have ended. `compaction/DdlInDoubt` withdraws the other databases, which can be put back. The version only guards a restore's target, and is the higher of those in the bases before and after.
- **Kept, not deleted.** Without routing tables or one group's catalog the backup is now withdrawn, and its other bases stay. It ends only if its one group has no catalog. Lost views stopped every restore, which now reads only those of its own databases.
- **Left.** The command of 0.3.0 fails in `forget` on a base that has lost its catalog; its agents delete nothing of it. No restore works without the routing tables and every catalog. An object that is put back after the log has expired mends nothing, as the rest of its collection's inputs are gone. Writing a held backup's bases at once would narrow that, for one more image during `--retain`.
- **Tests.** `HeldBackupTest` and `SalvageTest`.
