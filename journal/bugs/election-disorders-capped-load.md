# A quick election failed the load of a capped collection

Found by a model that wrote none of the code.

- **How it showed.** A primary crashed in mid-fill, and another was elected within 5 s. The restore failed cleanly: the staging copy "differs from the backup", with equal counts.
- **Cause.** Inserts wait only for the primary, and their retry follows it. So later batches reached the new primary behind those that were rolled back. The next attempt
  added the missing ones at the end.
- **Fix.** A batch of a collection that keeps its order waits for a majority. The copy is then always a prefix of the backup, whichever holder or primary comes next.
- **Not chosen.** Looking for an election before each batch, which leaves a gap and does not bind a stale holder.
- **Cost.** One round of replication for each megabyte of a capped collection. It was not measured.
- **Test.** `RollbackIT.aQuickElectionDoesNotDisorderACappedCollection`.
