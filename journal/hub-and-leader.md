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

While they built, those 48 agents each sent 2.9 commands a second, and 0.8 when idle. A first run with 1,002 agents was stopped: the machine's load was over 300,
and reads timed out even while the agents were idle.

## The leader
| Step, for each shard | Was | Measured with four shards | Is |
|---|---|---|---|
| Connect, and prove that it is this cluster's | One after another | 30 ms each | All at once |
| Wait for its log to pass the arm | One after another, two store requests each | 55 ms each | All at once |
| Delete its rows | One majority write for each of six or seven | 3 ms each | One command for all |
| About 75 other commands | Sixteen shards at a time | | 128 at a time |

The other way was to have each holder prove its own part, and the leader read the answers. That is done for what was filled, and for the watch until all are ready.
For the short steps around the block it was not built: a question and its answer through the control tables take two majority writes, and asking the shard takes one round trip.

That left about 40 store requests for each shard.

## Each group proves its own log
A Java agent logged the stack of each store request and command, with one-member shards on one busy machine. One run each.

| The leader's store requests, 12 shards | Before | After | By what |
|---|---|---|---|
| That each log has its arm's fills | 214 | 0 | Each holder proves its own (`LoggedFills`), while slower groups still build. A log stores a fill at once |
| That the present is stored, before and under the block | 146 | 0 | Each log's holder reads its group back and saves a `LogReceipt` in its lease. After 2 s without one, the leader reads the store |
| A rewind, with writes blocked | 756 | 162 | Mostly `RememberingStore`, which alone gave 207: each ledger write deletes a spare, and any delete made it forget everything |

| Afterwards, with shards | 2 | 6 | 12 | 12, before |
|---|---|---|---|---|
| Files: store requests; those with writes blocked | 72; 9 | 106; 9 | 181; 9 | 525; 97 |
| Rewind: the same | 124; 47 | 222; 94 | 634; 162 | 1,254; 756 |
| Hourly backup: store requests | 144 | 222 | 362 | 357 |
| Files, rewind: the leader's queries and untimed commands | 236, 162 | 356, 251 | 553, 385 | 520, 378 |
| Files, rewind: all of Cutline's commands to the config primary | 1,570, 1,151 | 2,280, 1,540 | 3,417, 2,208 | 3,632, 2,072 |

A task for the restore's own holders, in place of receipts, was not built. It would add about nine hub commands a shard, and a holder that died would add a lease's 7 s to the block.

What still grows with each shard:

- About 11 store requests in the first check, and one more for each link of the last half minute if the time is that recent. The command makes the same check.
- About 30 queries, in steps that each ask all shards at once, so the round trips do not grow.
- A backup's 22 store requests. On real machines they took 1.3 s for 48 shards, after the last copy.

## Rings for one group
Each restart of a member releases leases, and each release woke every agent for two commands. With 48 shards a restore had 55 such takeovers: a computed 16,000 commands.
The ring now names its group, and each agent's cursor filters by that. The server still wakes every cursor, but answers three. That is why it was rejected above for the rows, which change far more often.

## A restore with 1,000 agents
The question, written before a machine was borrowed: how many commands does each of 1,002 agents send while its member builds, and does an election of the config group then end any holder's attempt?
`HeadroomIT` answers that on one machine of 32 cores, if nothing else runs there.

At commit 33a2482d, one run of each test. Both passed.

| 1,002 agents | Commands a second for each | Cores of the config primary | All 334 holders started, s | Takeovers in three elections |
|---|---|---|---|---|
| Idle | 0.69 | 1.5 to 1.8 | | |
| A backup | 0.84 | 2.0 | 1.0 | 0 |
| Building files | 2.87 | 3.4 | 3.9 | 0 |

Twelve agents sent 3.06 each while they built, so the count for each does not grow. The test has no leader, restarts or switch: those have run with 147 agents at most.
