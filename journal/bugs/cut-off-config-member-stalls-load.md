# A load stalls after the config primary is cut off from its peers

Found by a model that wrote none of the code. It is not fixed.

- **How it shows.** A config shard's primary is cut off from its peers for good, and another is elected. Of four loads on 8.0.23, one took 70 s and one stayed at
  "switching", with writes blocked for about 3 minutes. That one ended 70 s after the network was mended.
- **Cause.** Both waits are inside MongoDB, which reads its own routing tables from the nearest member of the config group.
  - In the first, `shardCollection` waited 30 s for a read of `config.shards` that timed out.
  - In the second, the new primary had sent a read of `config.databases` to the member that was cut off, on a connection that was already open. Its threads' stacks showed the
    renames' `_configsvrSetAllowMigrations` and the balancer all waiting for that read, and `ss` showed it unsent, in TCP's back-off. The stall ended about when the next retransmission was due.
- **Tried.** `dropConnections` for that host leaves a connection that is in use. `killOp` of the waiting cache lookup does nothing, and the read itself is not listed. Giving the
  command up and repeating it joins the same rename.
- **Not tried.** Stepping the config primary down, which should end it. A restore cannot tell this wait from a slow rename, and would be forcing elections on a group that has just lost a member.
- **No test.** It needs packets dropped between members, and a read that falls in the seconds before MongoDB notices.
