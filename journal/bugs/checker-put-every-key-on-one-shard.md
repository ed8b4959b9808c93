# The checker's rebuild step put every key on one shard

**How it showed.** Seed 3 broke `REBUILD`: 26 differences, of which it printed five. Those were writes after the end of the lost shard's log, to keys that the step took to be on the other shard.

**Cause.** The step placed its keys with `moveRange` and no upper bound. On this seed the last shard was the database's primary, so the first move did nothing and split nothing. The second took all keys to the shard that was then lost, as the servers' logs show.

**Fix.** Each move names both bounds. The rule is unchanged.
