# A router that had lost its link to one shard kept writes blocked

Found by a model that wrote none of the code.

- **How it showed.** One of two routers was cut off from one shard during a rewind. Eleven attempts took that router, and the cluster's writes stayed blocked for over 4 minutes.
- **Cause.** A router was chosen, in a fixed order, by reading a row through it. That shows only that it reaches the config group.
- **Fix.** If there are other addresses, it must also list the databases, which takes every shard. If it cannot, up to eight others are tried side by side. If none can, the
  fault is the shard's, and the first stays.
- **Not chosen.** Starting at another router with each token: tidying up has no token, and a cluster with one healthy router would lose attempts on the others.
- **Cost.** One more command for each choice of a router, and about 4 s while a shard has no primary.
- **Test.** `RoutersIT.aRouterThatCannotReachAShardIsTakenOnlyIfNoneCan`.
