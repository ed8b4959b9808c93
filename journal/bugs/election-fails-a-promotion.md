# One election failed a promotion for good

Found by a model that wrote none of the code.

- **How it showed.** A shard lost its primary during the promotion's `movePrimary`. The standby went to `failed`, with writes blocked.
- **Cause.** The server aborts that command with a code that is on no list of passing errors, and any other error was final.
- **Fix.** After the naming, whatever a server or the store refuses is tried again, by the leader and by each shard. Only the same refusal after 10 minutes ends the promotion.
  A client's write to a named collection still ends it at once.
- **Also.** The leader never cleared its failed attempts, and had a job's usual patience. After five in a standby's life, no leader would have run again. That was read, and not run.
- **Not chosen.** Moving the primaries before the naming would copy the hidden collections, which the server takes for unsharded. Listing that one code would leave all others.
- **Test.** `StandbyIT.aCommandThatIsRefusedAfterTheNamingIsSentAgain`.
