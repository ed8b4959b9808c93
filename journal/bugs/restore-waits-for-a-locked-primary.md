# A restore waited for ever for a primary that wrote nothing

Found by a model that wrote none of the code.

- **How it showed.** With a shard under `fsyncLock`, a restore held the lock and never ended.
- **Cause.** A command was given up only when its server stopped answering `hello` or was replaced.
- **Fix.** That same `hello` has the position of the group's majority, which even an idle primary moves every 10 s. A command is given up once that position is 90 s
  old and has been seen to stand still for 15 s. For a router's command the groups are asked. The usual count of attempts then fails the restore. From lock to result that took under 7 minutes, once, on an overloaded machine.
- **Not chosen.** A time limit on the command would fail a long index build. The position's age alone would fail a majority that lags behind a slow link.
- **Also.** A leader that only waited for the shards' index builds counted each of its deaths as an attempt without progress. It no longer does while those shards have holders.
- **Test.** `EndpointIT`, directly and through a router, beside a long command that must go on.
