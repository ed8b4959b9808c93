# Sparing the config primary and the leader in a restore

## The problem
With 147 agents in a restore by files, the config primary logged over 1,400 slow commands in a minute. The leader's own check, block and switch took 2 to 3 s with three shards, and 10 to 19 s with 48.

## How it was counted
A proxy recorded each agent's commands and store requests during small restores on one busy machine, with groups of two and a store 20 ms away. Each figure is from one run.
The runs before had four shards, and the one after had two.

| Commands to the config group, from each shard | Before | With each group's own states | With doorbells too |
|---|---|---|---|
| A restore by files | 948 in 29 s | 821 in 30 s | 286 in 24 s |
| For each agent and second | 16 | 14 | 6 |
| A rewind | 247 in 9 s | 246 in 8 s | 116 in 9 s |

Three quarters of the first figure were polls, every 10 to 25 ms at first: members for the request, plan and permit, and holders for the reports and the leader's next task.
What is left is mostly leases, reports and each agent's usual reading.

## Options for the polls
| Option | Verdict |
|---|---|
| Poll four times a second, or more slowly in a larger cluster | Computed: a third of the commands, and over a second more for each restore, as about ten waits follow one another |
| Ring the config group's doorbell for each row, and filter by group | Computed: every ring wakes every agent's cursor, so the work grows with the square of the shards |
| A doorbell on each shard's own primary | Chosen. `CachedTable` answers repeated reads, so the loops are unchanged, and a lost ring costs 2 s. A table's reads were always allowed to be stale |

The leader's tasks concern all groups, so for those it rings the config group's doorbell. The leading group's own members still poll. The simulation has no doorbells, and no cache.

## An election of the config group
`HeadroomIT` got a restore whose builds never end. With 16 groups, a killed or frozen config primary ended all 16 holders' attempts, because one read failed in each.
A holder's reads now outlast an election, and none is ended. A write that fails still ends an attempt, and a holder writes once a second from its restarts on.
After such a wait all heartbeats look old, so the time that a holder did not see counts as no agent's absence.

While they built, those 48 agents each sent 2.9 commands a second, and 0.8 when idle. One run with 1,002 agents was stopped before its restore was measured: the machine's load was over 300,
and reads timed out even while the agents were idle. So nothing is known of a restore with that many.

## The leader
| Step, for each shard | Was | Measured with four shards | Is |
|---|---|---|---|
| Connect, and prove that it is this cluster's | One after another | 30 ms each | All at once |
| Wait for its log to pass the arm | One after another, two store requests each | 55 ms each | All at once |
| Delete its rows | One majority write for each of six or seven | 3 ms each | One command for all |
| About 75 other commands | Sixteen shards at a time | | 128 at a time |

The other way was to have each holder prove its own part, and the leader read the answers. That is done for what was filled, and for the watch until all are ready.
For the short steps around the block it was not built: a question and its answer through the control tables take two majority writes, and asking the shard takes one round trip.

The leader still makes about 40 store requests for each shard, 64 at a time, for five views of the store. It still lists the shards' catalogs sixteen at a time, once, to bound its memory.
None of this has been timed with more than four shards.
