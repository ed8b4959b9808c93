# A thousand collections with large schemas ran the agents out of memory

Found by a model that wrote none of the code.

- **How it showed.** With 15 KB of `$jsonSchema` on each, backups and restores killed agents that had 288 MB.
- **Cause.** Every job kept each validator decoded, at seven or more times its size.
- **Fix.** A validator of 1 KB or more stays as bytes, and equal ones are shared by the whole process. That alone still left a restore's leader dying: the summary that it shares was decoded anew, so that follows the same rule, and is not shared above 8 MB of options.
- **Test.** `CatalogEntryTest`.
- **Left.** Distinct validators still cost their own size once, outside the budget.

Still open: with 2,000 such collections both backups pass, and the restore runs its leader out of memory. That was one run, and the cause is not found.
