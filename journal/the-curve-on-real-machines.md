# 3 and 48 shards, with a machine for each member

## The question, written before any machine was borrowed
Since the last run on many machines, groups [go alone](groups-go-alone.md), a member [may be late](late-members.md), and the [hub and leader](hub-and-leader.md) do less.
One machine has shown the counts up to 12 shards. It cannot show times, as 147 servers, 147 agents and 144 builds would share its 32 cores.

1. With 2 GB a shard, do 48 shards keep 80% of the speed of three in a restore by files, a rewind and a backup? If not, which step loses it?
2. Are writes blocked for under 3 s in a restore by files?
3. Does a lost machine or a slow disk cost at most 10 s and a fifth, with no initial sync?

The smallest cluster that answers: two cores for each member and for each group's store, and four for each config member and for the router.
The last run put three members on each machine, so a backup's speed depended on where its holders happened to fall.
