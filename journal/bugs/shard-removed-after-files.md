# Removing a shard after a restore by files withdrew times that were on offer

Found by a model that wrote none of the code.

- **How it showed.** A shard was drained and removed before it had written its base. Every time from the switch to the removal was withdrawn, though nothing was missing.
- **Cause.** A removed shard may have no agent, so its pin would hold the floor for ever. `ExpiryRule` therefore gave the base up as soon as the shard had left.
- **Fix.** The pin stays. The shard's own agents write the base if they still run, and otherwise the config group does. A base that cannot be written is given up only once the floor would pass
  the removal anyway. A shard also counts as gone when another replica set has taken its name, which the test by name missed.
- **Test.** `RemovedShardBasesTest`.
- **Not chosen.** Only keeping the pin until the removal expires. That can hold the floor for twice `--retain`, and erased documents with it.
