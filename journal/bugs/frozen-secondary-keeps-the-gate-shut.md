# A frozen secondary stopped a shard's writes for a minute

Found by a model that wrote none of the code.

- **How it showed.** One secondary was frozen during a restore, and its shard took no writes for 60 s.
- **Cause.** The gate's session was ended through a router, which waits for every member.
- **Fix.** Sessions are also ended on the shard's primary. The router stays, as on 7.0 a direct command can queue behind the block.
- **Test.** `FrozenSecondaryIT`.
