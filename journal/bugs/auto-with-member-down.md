# `auto` chose files while a delayed member was down

Found by a model that wrote none of the code.

- **How it showed.** The member missed its files, and its delayed copy was lost.
- **Cause.** The delay came from that agent's heartbeat, which has none while its member does not answer.
- **Fix.** `auto` loads unless every agent's member is a primary or a secondary.
- **Test.** `FilesReadinessTest`.

A hidden or delayed member that was down together with its agent was still missed, as neither `config.shards` nor a connection string names it, and the command
may reach no shard. So each heartbeat now lists its group's data members, and each of those must have a live agent.
