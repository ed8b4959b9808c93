# A thousand collections with large schemas ran the agents out of memory

Found by a model that wrote none of the code.

- **How it showed.** With 15 KB of `$jsonSchema` on each, backups and restores killed agents that had 288 MB.
- **Cause.** Every job kept each validator decoded, at seven or more times its size.
- **Fix.** A validator of 1 KB or more stays as bytes, and equal ones are shared by the whole process. That alone still left a restore's leader dying: the summary that it shares was decoded anew, so that follows the same rule, and is not shared above 8 MB of options.
- **Test.** `CatalogEntryTest`.
- **Distinct validators** still cost their own size once, so some hundred MB killed each agent in turn. They may now take a sixth of the heap. Beyond that, whoever collects a catalog fails and names
  `CUTLINE_MEMORY`, and a backup adds them up first, without keeping them. The log holds none, and goes on. Keeping them on disk would need every reader of options to fetch them. See `LargeCatalogTest`.
  On real agents with 288 MB, one run each: 46 MB of them were backed up and one collection was restored, and 268 MB failed the backup by name with no agent dying.

With 2,000 such collections a restore still killed its leader. To find leftover staging it lists every database, 16 at a time, and decoded each collection's options
only to drop them. The listing now decodes names and UUIDs alone, in batches of 100 (`MongoTargetIT.collectionsWithLargeSchemasAreListedInASmallHeap`). Also, cloning a
collection's options copied the shared validator, and a restore by files put every validator into its request and its plan.
