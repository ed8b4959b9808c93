# The config rebuild's test raced a migration's recipient

**How it showed.** `ConfigRebuildIT` failed once on a busy machine. The command refused, because a range had moved and no shard had its new routing.

**Cause.** The test holds the donor after the commit, and meant that no shard had seen it. But the donor has by then told the recipient to let writes in, and the recipient first reads the new routing.
It usually got that before the config group died. This time it did not, gave up after 15 s, and let writes in with no routing. The command cannot tell that from a recipient that served the range before it stored the routing, so it refuses.

**Fix.** The test waits until the recipient has stored the routing. `RoutingMendTest` has the refusal, and an expected failure for the known issue.

**Left.** The recipient's oplog might show that it took no write in that range, which would make the refusal needless.
