# `diff` joined two tenants' documents across a restore

Found by a model that wrote none of the code.

- **How it showed.** One tenant's order was deleted and another's took its `_id`. With a load or a rewind in the span, `diff` listed one update, and `--field price` a change that nobody had made. `history` did the same.
  So did a span with no restore, if the insert came before the delete.
- **Cause.** A lone version at each end was paired unless the log showed that they were two. A comparison of the ends read no log, and a restore's writes were passed over.
- **Fix.** The burden is turned round (`NetEffects`): different shard keys are paired only if the log shows a client's update from one to the other. A comparison of the ends looks those few ids up, in batches, in each collection that had the name.
- **What lost.** Never pairing across a load is simpler, but `--field` would then miss real changes to a document whose shard key was also updated.
- **Cost.** A restore that takes back an update of a shard key from before the span shows as a delete and an insert.
- **Test.** `SearchIT.acrossARestoreOnlyAnUpdateJoinsTwoShardKeys`.
