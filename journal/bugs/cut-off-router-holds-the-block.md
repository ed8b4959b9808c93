# A router that lost a shard kept writes blocked

Found by a model that wrote none of the code.

- **How it showed.** One of two routers was cut off from a shard amid the renames. The switch never ended.
- **Cause.** A call may last while its server answers, and the look behind a router asked the groups directly.
- **Fix.** That look also asks through the router. The call is given up only if another router reaches every shard, as failed attempts would end in a mixture.
- **Test.** `RoutersIT.aCallIsGivenUpIfItsRouterLosesAShardThatAnotherReaches`.
