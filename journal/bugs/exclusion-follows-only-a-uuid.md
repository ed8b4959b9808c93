# A restore dropped an excluded collection that had another name and UUID

Found by a model that wrote none of the code.

- **How it showed.** `shop.sessions` was excluded at the restored time. It was then renamed into another database, or renamed and moved by `movePrimary`. The restore said "Excluded, and left alone: shop.sessions", and dropped it under its new name.
- **Cause.** `SparedNames` compared UUIDs. [`--except`](except-follows-only-a-uuid.md) had been taught to follow copies, and exclusions had not.
- **Fix.** Both ask `FormerNames`, which `StoredNames` fills from the stored log and the control tables. The command spares what continues an excluded collection. The leader also reads the oplogs, and refuses a rename that came too late for the command.
- **Not chosen.** Following every load. A restore to before a rename to an excluded name loads the old name from that same UUID, and its undo must drop the result. A load counts only under a name that the excluded collection has had since the restored time.
- **Cost.** If a collection was excluded at the restored time and the scope has new ones, the command and the leader read the catalog changes in the log after that time.
- **Limit.** With `--from`, only the store that is read and the target's records are asked, and no oplog.
- **Test.** `ExclusionIT.itIsLeftAloneUnderANewNameAndUuid`, and `FormerNamesTest` for loads.
