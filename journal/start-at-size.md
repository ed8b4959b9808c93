# The start of a large restore

## Problem

Builds should begin within 5 s of the command. On three shards they began after about 8 s, and on 48 after 19 to 27 s, in two runs on machines of two cores.
The hosts' counters show where that went on 48 shards.

| Seconds | Step | What bound it |
|---|---|---|
| 9, 17 | The command checks, plans and places its order | Its processors: 1,155 requests from a cold JVM. In the slower run its host took half of the machine |
| 6 | The agents hear of it, and the leader checks | The leader's processors: 410 requests for 49 groups' chains and catalogs, with a third of its time in the compilers |
| 2 | The leader checks the cluster, and creates the databases | The same |
| 2 | Each holder samples its disk's need, and plans the build | Cold code, and 10 MB from the store |

## What was changed

The machine had a load of 80 to 280 on 32 cores, so no change could be timed by itself there.

| Change | What it takes off the path |
|---|---|
| **A large whole restore from another store is ordered without a plan** (`ObviousRoute`) | The whole first row but the JVM's start and the ledger. The leader repeated that check anyway |
| Where there is a plan, the manifests are read beside the checks, arrays are sampled once, and another store's chains are read once | Two of the command's waits, and four requests for each group |
| The command looks for a restore's result every 0.1 s, and closes its connections side by side | Up to 0.4 s, and a round trip for each shard |
| The leader opens its route from the view of another store that it has just checked | The two listings of each group. With a generated store of 49 groups the leader now makes 308 requests, where it made about 410. It was counted, and not timed |
| A holder's looks at its members follow the time that their builds have left | No waiting. Its looks every 25 ms were 28% of its agent's time in a build's first minute, on a machine that also builds |

The first leaves the agents no time to hear a request to measure before the order, and they answer none during an operation. So a command that has asked waits a second.
A load is never chosen there. It could only have won by disk, for a capped collection whose records are sorted, and the refusal then names the route.

**The goal is still missed.** The last three rows stand, so 48 shards compute to about 12 s.

## What lost, or was not built

- **Linking every lambda ahead of time.** [An earlier entry](fixed-costs-of-files.md#what-lost-or-was-not-built) took that for the largest cost left. In profiles of a whole restore it was 3% of the command's time, of the leader's and of the holder's. The rest is interpreted code of the two client libraries, spread thin.
- **Fewer requests in the leader's check.** What is left is six for each group, in four rounds: two listings, the newest link of each chain, the base's manifest and the catalog. Each is read once. Only a record of all groups' catalogs in one object would spare them.
  A cluster of under 64 GB that goes onto fewer shards also reads every layer's manifest, to place the shards by size. That was 3,300 requests for 48 shards of 68 layers.
- **Warming the agents while the command plans.** With no plan there is no such time.
- **Beginning the builds before the leader has read every group.** A holder needs only the placement and the homes of the databases. But creating those changes the cluster, so a refusal would come after a change.
- **The end.** On 48 shards 10 s pass from the last group to the result, in which the leader asks every shard several times and uses 40 to 95% of a core. One machine cannot hold enough shards to profile that.
