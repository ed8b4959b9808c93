# `resume-ttl` said "failed" on a config shard, though it had turned expiry on

Found by a model that wrote none of the code.

- **How it showed.** 5 of 6 commands ended with "Cannot drop collection in 'admin' database in sharded cluster".
- **Cause.** A command revoked the config group's tokens through the router that it was given.
- **Fix.** It goes to that group's primary.
- **Test.** `MongoTargetIT.aCommandThatWasGivenARouterRevokesTheConfigGroupsTokens`.
