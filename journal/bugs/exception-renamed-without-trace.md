# `restore --from` dropped an exception that had been renamed without a trace

Found by a model that wrote none of the code.

- **How it showed.** A collection that `--except` named, or that was excluded, had been renamed into another database, which gives it a new UUID. Once no oplog or record showed that, the restore dropped it.
- **Cause.** A collection was spared only if something proved that it continued the exception.
- **Fix.** The restore is refused if an exception has vanished with no known drop, and it would drop a collection in another database whose origin nothing shows, unless `--only` names that.
- **Not chosen.** Refusing for every collection of unknown origin: that is each collection of another cluster. So the rule holds only where the backup is the target's own, or the target once loaded the exception.
- **Limit.** A rename over a name that the backup has is not suspected, as every `$out` and reshard leaves the same picture.
- **Test.** `FormerNamesTest.afterARenameBetweenDatabasesOfWhichNoTraceIsLeft`, and the five after it.
