# Where a restore broke promise 5, and how each hole was closed

## Problem

Promise 5 says that a restore succeeds at exactly T or says that it failed. Both routes passed their own tests, but those
ran with healthy holders. The code was then read again with five faults in mind: a paused
holder, a request that arrives late, a lost reply, an election that rolls writes back, and `cancel`, all while clients write.

## Options for finding the holes

| Method | Cost, on a busy shared 32-core machine | Found |
|---|---|---|
| Reading the steps against the faults | | 7 of the 10 below |
| Seeded simulation of the real leader, workers, ending and write block (`RestoreSimulation`) | 0.1 core-seconds a seed | 3 more, and it reproduces 2 of the 7 |
| Real processes (`Battered*IT`, `Stalled*IT`, `FailedRestoreIT`, `WrongClocksIT`) | 15-130 s a case | No wrong answer. They ran in full only after race 1 was closed. |

The routes talk to MongoDB directly, so the simulation runs a model of each (`FakeRoute`) under the real leader, with the real
orders, tasks and proof. A fake server under the real routes would have had to answer some thirty commands, and would have
tested our beliefs about them. So the simulation says nothing about `Rounds`, `ShardDiff`, `TransactionFence` or the filler; only the tests on
real processes do. It also leaves out partial restores, and drops a view edit that arrives after the end.

## The races

| | What could happen | Found by | Closed by |
|---|---|---|---|
| 1 | A leader removes a view and is replaced before a majority has that. Its successor sees no view and moves on. An election brings the view back, and the restore **succeeds over it**. Any step that skips what it finds done is exposed. | Reading | `Leader.durably`: a step counts only after a majority barrier on every group, in the terms that it began in. Otherwise it runs again. |
| 2 | A command's request for the lock arrives again after a later restore has taken over the state row. The first restore **runs a second time**, unasked, and its result still shows the first run. | Reading | A leader looks for a result before it begins. |
| 3 | Orders are deleted at the end. A stale leader writes one anew, with a later horizon. That outranks every seal, so a stale worker passes the fence and **rewinds acknowledged writes**. | Reading | `TaskArguments.require` reads the state after the order, and refuses once it is decided. |
| 4 | A restore fails in its switch with a drop on its way. A rewind to another time keeps that collection and succeeds. **The drop arrives**, and the UUID still matches. | Reading | The dirty mark remembers such times. A load, which replaces every UUID, or a rewind to the same time must come first. |
| 5 | A restore fails and cannot drop its staging. The rewind that repairs it stages nothing, so it cleared no leftovers. **A late rename** then replaces a live collection. | Simulation | Every restore that inherits a dirty mark first drops foreign staging. |
| 6 | A rewind looked for client writes before it took the time for which it claims success. A write past the block could fall between. | Simulation | `Route.prove` runs after that time is taken. |
| 7 | A client that bypasses the block builds or drops an index during the switch, and the restore succeeds with it. | Reading | The oplog proof covers index commands. |
| 8 | A stale leader lists collections after the end, finds a `system.views` that T did not have, and drops it with the clients' new views. | Reading | It checks its leadership after the listing. |
| 9 | A late "block writes" lands just as the next restore asks whether the operator has blocked them. It takes the block for the operator's and never lifts it. | Simulation | A block is the operator's only if no sender was outstanding before or after the look. |
| 10 | A paused first leader pins its time after `cancel` has tidied up. Retention then deletes nothing, for ever. | Reading | Agents remove the pins of ended operations every hour. |

Races 1 and 2 have mutants in the simulation, and 1 and 7 have tests on real processes. Race 4 has a unit test only: its mutant
survived 2,000 seeds, as it needs a late drop, a failure and a rewind to another time within one minute. Races 3 and 8 have
no test that fails without the fix. Race 9 was inferred from one seed's end state (writes blocked at rest) and not traced.

For race 4, the choice was between refusing every rewind after a failed switch, listing the doomed UUIDs in the mark, and
remembering the times. The first makes "run it again" cost a full load, and the second grows with the data.

## What remains

MongoDB cannot fence a view or zone edit, `setAllowMigrations`, an index command or the write block. A leader that pauses between
its last check and such a command sends it once on waking. The manual lists each case.

## Wrong guesses

- We expected the write block, which has no fence, to give the wrong answers. It gave none: the oplog proof turns a lifted
  block into a stated failure. Most holes were in what outlives a *failed* restore, and in reads of what is not yet durable.
- Most requests are lease renewals and polls, so the simulation makes faults twelve
  times as likely on a request that changes the cluster. Even so, race 1 stayed hidden for 2,000 seeds, until rollbacks were
  aimed at the one change that a successor skips. Then seed 5 showed it.
- Two of the new tests failed at first by their own fault: one expected the word "damaged" where the message names the object and
  its checksum, and one took a collection that the load generator writes to for a quiet one.
- `DONT_FAKE_MONOTONIC`, the usual advice for a JVM, made libfaketime 0.9.8 end every timed wait at once: 200,000 parks a second
  instead of 5, and agents that spun and lost their leases. Shifting both clocks works.

## Figures

All were taken on a shared 32-core machine with a load average of 50-120, with 2 shards of 3 members and 100 writes a second.

| | Measured |
|---|---|
| A restore's holder replaced after SIGKILL or SIGSTOP, 22 times | 3.6-7.8 s, median 6.7 s |
| From a shard's primary freezing to the restore's end, once each | Load 62 s, rewind 34 s. Why it takes so long was not traced. |
| Setting the write block | usually under 1 s, but 74 s once |

In that slow case the shards' logs show clients' transactions, one idle and others queued behind the block's barrier, until the
server aborted them. It looks like a deadlock between cross-shard transactions and the barriers of two shards. So a block that
has waited 2 s now aborts the idle transactions; `OpenTransactionIT` holds one open on purpose.

One later run of the frozen-primary test never ended. A long call is watched by asking who the primary is each second, and the
first answer was taken for the server that had been called. When the driver learned of the election just after sending, that was
already the successor, so the change was never seen. The server is now noted before the call. The restore then ended 31 and 34 s
after the freeze.

The next run failed differently, and cleanly: the log did not reach the present. A client's two-phase commit had spent 138 s waiting
for an acknowledgement from the frozen process, so its transaction stayed prepared on the new primary. Cutline cannot decide another
client's transaction, and the test was wrong to require success then. It now wakes the primary if the restore has finished filling
and a transaction has been prepared for 40 s, and still requires an exact result.
