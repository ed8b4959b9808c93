# `verify --time` passed collections that were defined otherwise

Found by a model that wrote none of the code.

- **How it showed.** Five collections differed in a unique shard key, a balancing setting or a storage option. All were called equal.
- **Cause.** The comparison had its own, shorter list of what a definition is.
- **Fix.** `ShardingComparison` uses the restore's list of settings and its rule for joining zones. Storage options are part of `Definitions`, so the self-check, the seams and the proof of a restore compare them too.
- **Left.** Which shards are in a zone is compared only if a restore would leave every shard's data where it was.
- **Test.** `DrillIT.everyDefinitionCounts`, and `DefinitionsTest`.
