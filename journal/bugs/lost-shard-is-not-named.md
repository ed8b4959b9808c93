# With a shard gone, `restore` blamed the config group

Found by a model that wrote none of the code.

- **How it showed.** It waited 45 s, exited with 1, and said to check that the config group has a primary.
- **Cause.** The plan asked every shard before anything had checked that each is there, and every timeout got the same advice.
- **Fix.** The command first has its router ask all shards, which is one command. If that fails, `LostShards` asks each member, and refuses by name after 10 s of silence or 45 s with no primary.
- **Not chosen.** Checking the agents first. A dry run needs none, and an agent can outlive its shard.
- **Test.** `UnlikeShardsIT.aShardThatIsGoneIsNamed`.
