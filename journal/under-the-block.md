# What a restore waits for while writes are blocked

Three rules hold:

1. Before the first live change the block has a budget. Past it, writes are let in and the restore prepares again.
2. After that change a passing fault is waited out, as failing would lift nothing.
3. No call waits for one process while a peer could do the work.

## The calls

| Phase | Call | Limit | Then |
|---|---|---|---|
| Blocking | Draining transactions | 2 s, and 5 s for prepared ones | Sessions are ended, through the router and directly |
| Blocking, decided | `setUserWriteBlockMode` | 30 s | Another attempt |
| Blocking | The log's receipts and views, withdrawals, exclusions, a rewind's survey and small staging, the last checks | 15 s in all, doubled each time, and looked at every 5 s | Back to preparing |
| Blocking | The dirty span's write to the ledger, and the read after it | The same, and 5 s for another agent to try | A clean failure, but with `--from` the store's 30 minutes |
| Changing | A rewind's reads of the store | 9 s of silence towards one agent; 30 minutes for all | A peer; a dirty failure |
| Changing | A rewind's wait for the log | 30 minutes | A dirty failure |
| Changing, switching | A successor's opening of the route, which reads the store | 30 minutes | A dirty failure |
| Any | A task on a shard | 2 minutes with no agent, or with 5 failed attempts | A failure |
| Any | A command to a primary | While it answers, and completes a write every 90 s | Another attempt |
| Any | A command to a router | A look every 10 s, for an election or a shard that only other routers reach | Another attempt, which chooses a router anew |
| Any | The servers' own reads of a config member | 5 s of missing heartbeats for routing tables; MongoDB's 30 s for other reads of a frozen one | The read is made again |
| Any | The control tables | None | Nothing is decided without their majority |

## Choices

- **The agents enforce the budget, and not the leader.** It may be dead, or in a call that cannot be interrupted. They change the state row as `cancel` does, which shuts it out.
- **The budget doubles.** A large catalog may rightly need longer, and nothing tells that from a fault beforehand. For [a rewind on a throttled store](bugs/rewind-crawls-on-a-throttled-store.md) it stops at 22 s.
- **There is no way back once the dirty span has begun.** What clients wrote next would be in no restorable time.
- **A rewind has a budget only if every agent knows of it.** An older leader would plan from a survey of the earlier block.
- **Maintenance is the one thing that has to be put back.** A row lists it first, and the config group's agents end it once heartbeats arrive again, or [an election needs the member](bugs/maintenance-leaves-no-primary.md).

## Measured

Seconds of blocked writes, on one shared machine with MongoDB 8.0.23 and small data. Each is one run. The files route shares the load's switch, and was not measured.

| Fault, for good | Route | Before | Now |
|---|---|---|---|
| A config secondary cut off from its peers | Load | Over 150 | 11 |
| A config secondary frozen | Load | Over 150 | 38 |
| One of two routers cut off from a shard | Load | Over 180 | 27 |
| One of two routers cut off from the config group | Load | Not run | 22 |
| A shard's secondary frozen, beside transactions | Load | 60 | 2 |
| The store silent towards the leader | Rewind | 122 | 17 |

On 7.0.34 and 8.3.7 the cut-off secondary cost 12 s and 8 s. The frozen one cost 38 to 44 s in five runs on the three releases, which misses the aim of 30 s.
What is left are reads inside the renames' coordinators. Ending those could fail a client's own rename, and was not tried.
