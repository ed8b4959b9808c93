# A late write block stayed for good

Found by a model that wrote none of the code.

- **How it showed.** A request for the block arrived after its restore had ended. Writes stayed blocked, and `status` showed nothing.
- **Cause.** A request is known by its session, and the primary forgets its sessions when it stores them, every five minutes. A new primary never knew them. If either
  happened before an agent had looked, the block passed for an operator's.
- **Fix.** The agents also ask the other members after an election, and then `config.system.sessions`. That table says when a session was stored and not when it was used,
  so only a change in the 30 s before counts. `status` and `doctor` warn of any block that no restore needs.
- **Wrong guess.** I read that table through a router, which passed on a replica set. A router that is older than the table's sharding found it empty, so the shards are asked.
- **Not chosen.** Lifting every block while a request is unanswered would lift an operator's. Neither the block's document nor its coordinator's names the request.
- **Later.** The list was emptied after an hour. A request to block now stays on it, and is asked after only while writes are blocked: `WriteBlockTest.aBlockIsUndoneHoweverLateItArrives`.
- **Left.** A request whose only witness dies leaves the same state as an operator's, so nothing can tell them apart. `status` shows it.
- **Test.** `BlockRequestsIT`, and `FrozenSenderIT.aLateBlockLeavesTheOperatorsInPlace` for the warning.
