# Simulating a restore by files across its groups

## Problem

The simulation ran one group's holder and members, with a switch of one write. It ran neither `FilesRoute` nor `MongoGroupSteps`, which a model that wrote none of the code pointed out.
So only real clusters tested who waits for whom across groups, and who searches each oplog when. Those tests try one timing a run.

## Options

| Option | Verdict |
|---|---|
| Run both classes as they are, over a fake server that answers their commands | They reach the server through a dozen other classes, and through threads that the scheduler does not own. The fake would have been a second MongoDB |
| Model their order in the simulation | That tests the model |
| **Move their order into classes that do no I/O** | Chosen |

`FilesTasks` has the leader's tasks, the config shard's place at the end, and the hand-over of each oplog's search. `GroupFileSwap` took the waits and searches around the build and the arm, and `StagingSearch` the proof at a group's end.
What stays in `FilesRoute` and `MongoGroupSteps` is not simulated: the choice of collections, their definitions, loads, moved databases and the history's pins.

`ShardedFilesSimulation` runs the real leader, workers and ending, and six members with their real loops. It costs about as much for each seed as the simulation of one group, and has 64 seeds.

## Planted bugs

| Mutant | First seed that catches it | How |
|---|---|---|
| The leader does not wait for the arms | 1 | A group is switched with only its witnesses |
| The config shard does not wait for the others | 0 | Its restarts begin before another shard's have ended |
| Ranges are compared before the files are in | 5 | Staging is switched with orphans |
| A ready group's holder stops searching | 1 | Its oplog wraps while another shard waits for a member, and a restore fails in the calm |
| A member without its files is not withdrawn | 0 | It goes on serving what the restore discards |
| The leader does not search | 0 | A client's write to staging is switched in |
| A holder hands over a time from after its search | 8 | The same |
| A group's last proof takes its time after its search | 0 | The same |

The simulation found no bug in the product.

## Wrong guesses

- A leader that waits only until each group is past its restarts was not caught in the minutes that it ran. Its own search covers what the group has yet to prove, as the model has no index builds.
- I expected the storm to find a gap between two searches, if its clients wrote just after one. In 64 seeds it did not, as an earlier write nearly always fails the restore first. A calm story whose clients write only at the hand-over finds the last three bugs, and has 32 seeds.
- The single group's simulation had not searched the oplog after the arm, as the real holder does. Once it did, the mutant that ignores an arm which matches nothing went unnoticed, because that search finds the dropped tripwire too. It now takes out both.
