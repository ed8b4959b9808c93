# Checking the promises from outside

## The problem

Every other test was written by whoever wrote the code under it, and so shares that code's blind spots. The checker was
written from the manual and the design's five promises alone. Its author read the sandbox, the judge and the store proxy, and
none of the product until the checker had landed; then only the few lines that were broken on purpose.

## Choices

These were made by reasoning. No loser was built, so there are no numbers for them.

| Question | Options | Chosen, and why |
|---|---|---|
| What is the truth at T? | The snapshot read; the clients' record | Both. The snapshot is exact, but cannot see a stale holder changing live data, since it would agree with the backup. The record can, but an operation time only bounds a write's time. |
| How are unknown outcomes searched? | A general linearizability search; one writer for each key | One writer for each key. A key's allowed states at T are then a short list, and checking is linear. |
| How is a time observed? | Restore to it; `export` and `get` | Mostly `export`: a few seconds against half a minute under faults, and it can run during anything else. Restores are checked as well. |
| Do clients run during a restore? | All; none; one | One, inserting into its own collection. The rest can then be compared byte for byte, and its surviving inserts must be an unbroken tail. |
| How is the fence seen? | Process ids at the proxy; the links' contents | Both. Compaction deletes links within seconds, so the proxy reads each object from disk just before it passes on the DELETE. |
| When does a wiped member return? | At once; after a majority write without it | After. Otherwise it can elect a lagging peer, and MongoDB itself loses the write. |

## Results

All on one 32-core machine shared with other work, at a load average of about 60.

| Seed | Commit | Steps | Faults | Operations checked | Violations |
|---|---|---|---|---|---|
| 1 | before ca557dc | The opening | 20 | 10,210 | 0 |
| 2 | ca557dc | 8 minutes of all | 85 | 42,380 | 0 |
| 3 | 22a9363 | 7 minutes of restores | 70 | 23,856 | 0 |
| 1 | 30babf9 | The opening, as `PromisesIT` | 16 | not noted | 11, all from one lost write |
| 5 | 30babf9 | 15 s on an existing sandbox, by address | 0 | 7,664 | 0 |

**The lost write.** A two-shard transaction was committing when one shard's primary was killed and wiped, during a full backup. Its
commit timestamp was 1799163671,211, and it was acknowledged five seconds later, after the election. The backup was marked done at
1799163678,183 without the transaction's update on that shard, and later times lacked it too. The snapshot read, the clients'
record and `cutline verify` all disagreed with the store. An export from just before that backup's time, which uses the older
image, was right. So the log had the write, and the new image hid it: it was copied from a secondary on which the transaction sat
prepared. The same seed had passed before, so one clean run proves little.

## Broken builds

Each break is one line in a scratch copy, run through `CUTLINE_LAUNCHER` with seed 1. The first four shared a build and a run.

| Break | Reported as |
|---|---|
| A takeover plugs no slots | `FENCE`, 11 times |
| Retention keeps a quarter of `--retain` | `KEPT`, 28 times |
| A prepared transaction takes effect three ticks late | `HISTORY`, once |
| A rewind skips one insert in each batch | `COMPLETES`: the rewind's own proof found it, and it failed as dirty |
| Deletes in one collection are not logged | `EXACT_TIME` 18 times, `RESTORE` once, `VERIFY` twice |
| A second operation takes the lock | No verdict. Four rivals were accepted, but the run was stopped while it waited out its six minutes for a displaced backup to end. |

## Wrong guesses

- I expected the late transaction to show in an export. None did: a snapshot seldom falls inside three ticks. Only the check of
  `history` against each write's request and reply times caught it, so that check matters more than it looks.
- I expected the broken rewind to report success. It refused to, which left writes blocked, and the checker's own DDL client then
  hung until it gave up. The checker now repairs a dirty cluster with a second restore; that path has not been run since.
- I expected false alarms on the first run, and there were none. That is why the broken builds matter.

## Seen, and not violations

- `status`, `list` and `get` through the cluster exit 1 now and then during a config failover, with a message that names the cause.
- With lost upload replies, three agents took one group's compaction about ten times in 16 s, each plugging the same slots again.

## The second pass

The promises were listed again from the manual and compared with what the checker did. The product's code was not read. These
gaps were closed:

| Gap | Options | Chosen, and why |
|---|---|---|
| Only one client ran during a restore, though the manual says that clients may go on | Trust the time that the restore prints as the switch; place the switch from outside | From outside. It lies between the last of the late inserts that is gone and the first that is kept. Writes on either side are certain, and those between may go either way. |
| mongos shows only primaries | `dbHash`; a snapshot read of each member | The snapshot read. It takes no lock, and names the document. |
| No real partitions on one machine | Fail points; a relay before each member; network namespaces | Namespaces, with a wrong hardware address to lose packets in silence. A fail point cannot tell who is calling, and a relay changes the members' addresses. This kernel had no `netem`, so delay was left to separate machines. |
| The time for undoing, `--id`, and a restore from the store alone were taken on trust | | Each is now checked. |
| Integer ids, one size, no shard-key changes, no unique index, an unbroken router | | All added. |

Again no loser was built. Every run is listed [below](#the-second-passs-runs).

**What it found.** The first gap was the one that mattered. In the first run with clients committing across shards during a restore, the
write block deadlocked with a prepared transaction, and the cluster stopped answering: see [write-block-deadlock.md](write-block-deadlock.md).
The earlier choice of one client, made to keep the comparison simple, had hidden it. Ten other runs with that defect
in them did not hang, so one clean run still proves little. The nine id types and the reads of each
member found nothing.

**The sixth broken build** was run to its end, and reported as `ONE_OPERATION` and `COMPLETES`. The earlier patch had not been kept, so
the break was made from outside: a launcher that deletes the lock's row before each `backup`.

**The checker's own mistakes**, each of which spoiled at least one run:

| Mistake | Seen as | Now |
|---|---|---|
| It repaired a dirty cluster only to a time under 90 s old | A stall, as no new time is restorable while the cluster is dirty | It takes the newest listed time |
| It took the last backup that it had asked for as the one that holds the floor | 365 `KEPT` alarms in two runs of restores by files. Of the times that they printed, none was younger than `--retain` | The agents' own backups count too |
| It put back an old disk after both peers had been emptied | A stall on a member that MongoDB called too stale. Reading every member exposed it | That member is emptied |
| It ran `movePrimary` with a capped collection | After power losses one held 34 documents, twice its cap, and MongoDB 8.0.23 ended two primaries in turn on assertion 4877100 while cloning it. How it came to hold so many was not found. One made that way with `collMod` was backed up and restored whole | It is dropped first |

Two runs on one 8-core machine drove its load to 60, and each did about half the work.

## The second pass's runs

18 runs, 2,862 faults and 1,228,147 operations checked. No run found lost data, a wrong document, or a restore that reported success over
the wrong state. They raised four violations, lettered below. None of the runs includes the fix for C.

Runs were on MongoDB 8.0.23 unless one is named, on a busy 32-core machine or an 8-core virtual one. "Files" and "restores" are runs limited
with `--steps`; [restoring by files](standalone-files.md) has since left the product. Those marked † include the fix for B.

| Where | Seed | Minutes | Kind | Faults | Operations checked | Result |
|---|---|---|---|---|---|---|
| Sandbox | 21 | 20 | 8.3.7, an earlier and simpler workload | 187 | 166,927 | A |
| | 22 | 20 | 7.0.34 | 225 | 98,552 | B |
| | 22 † | 20 | 7.0.34 | 220 | 109,079 | Clean |
| | 24 | 20 | 8.3.7 | 227 | 103,088 | Cut short by the checker |
| | 33 | 20 | | 253 | 65,064 | Cut short by the checker |
| | 36 | 20 | 20 MB | 218 | 55,697 | Clean |
| | 35 | 20 | Restores | 211 | 71,206 | Clean |
| | 37 † | 18 | Restores | 195 | 66,670 | Clean |
| | 32 | 20 | Files | 207 | 63,894 | False alarms |
| | 32 † | 18 | Files | 198 | 96,913 | Clean |
| | 34 | 20 | Files, mostly old and empty disks, 20 MB | 194 | 33,084 | False alarms, and cut short by the checker |
| | 31 | 11 | Files; old and empty disks, killed machines | 71 | 12,039 | C |
| | 31 † | 11 | The same | 71 | 18,648 | Cut short by the checker |
| | 31 † | 8 | The same | 92 | 26,224 | D |
| Namespaces | 23 | 20 | No restores by files | 113 | 104,827 | Clean |
| | 25 | 20 | 40 MB | 108 | 70,572 | Clean |
| Five machines | 41 | 20 | | 48 | 34,056 | No violation; MongoDB crashed in `movePrimary` before the closing checks |
| | 42 † | 13 | | 24 | 31,607 | Clean |

The false alarms and the runs cut short were the checker's mistakes above, since corrected.

| | Violation | State |
|---|---|---|
| A | `verify` reported a difference in a collection whose database was dropped while it ran | Fixed |
| B | A restore's write block deadlocked with a prepared transaction, and the cluster stopped answering | Fixed |
| C | A restore failed as dirty because a member with a new disk became primary during the switch | Fixed |
| D | Staging collections were still there 4 s after a `cancel`, and went later. [restore.md](../docs/restore-interference.md#stale-holders) allows a late one 10 s, and the checker allowed none | The check was wrong: see below |

## The third pass

The check was repeated after the fix for C and the removal of restoring by files, again without reading the product.

10 runs, 1,377 faults and 520,675 operations checked, with no violation and no run cut short. Five of them, with 676 faults and 276,287
operations, were on commit 8895ac6. The other five were on 9241305, which lacks one later fix to rewinds.

They were on MongoDB 8.0.23 unless one is named. Each sandbox had an 8-core virtual machine to itself.

| Commit | Where | Seed | Minutes | Kind | Faults | Operations checked | Violations |
|---|---|---|---|---|---|---|---|
| 8895ac6 | Sandbox | 52 | 15 | 7.0.34 | 168 | 46,398 | 0 |
| | | 53 | 15 | 8.3.7 | 147 | 78,943 | 0 |
| | | 35 | 15 | Restores | 160 | 49,328 | 0 |
| | | 54 | 15 | Cancelled loads | 168 | 58,495 | 0 |
| | Five machines | 42 | 13 | | 33 | 43,123 | 0 |
| 9241305 | Sandbox | 51 | 15 | | 160 | 74,296 | 0 |
| | | 22 | 15 | 7.0.34 | 163 | 40,944 | 0 |
| | | 24 | 15 | 8.3.7 | 159 | 50,822 | 0 |
| | | 31 | 15 | Restores, `--faults old_disk,empty_disk,kill_machine` | 178 | 34,883 | 0 |
| | Five machines | 41 | 15 | | 41 | 43,443 | 0 |

"Restores" is `--steps load,rewind,auto,part,documents,cancel_restore,black_out_restore,hourly`. "Cancelled loads" is `--methods load` with
four `cancel_restore` steps to each `hourly`.

The five machines were three with a member of each group, one for the store, and one for the router and the checker. One at a time, the
members' machines and the store's lost power with their unsynced writes, were paused, were partitioned (also one way), or had 200 to
500 ms of delay; the members' were also killed.

**D demanded more than the manual promises.** The options were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Make `cancel` wait for staging to go | It could not know when to stop: nothing fences a stale leader's `create` |
| Ignore staging | A leak would never be seen, since the next load drops it |
| Sleep 10 s before comparing | Other damage would get 10 s to heal too, and one election outlasts the sleep |
| Compare all else at once, and give staging a bound | Chosen. The bound is 2 minutes: the 10 s, two of the longest faults (46 s), and an election. No load runs meanwhile, and after a restore that is done staging is still a violation at once |

A snapshot that shows staging is no longer chosen as a time to restore to. One check became stricter: a member with an old disk was
allowed to exit by itself, which only restoring by files needed.

**The runs.** Five were made, then five more after a fix to rewinds that the checker had no part in. None was repeated or left out. No
member of a sandbox exited, so the first five meet the stricter rule too.

**A wrong guess.** I expected a run of cancelled loads to show late staging. Its 14 failed loads showed none, nor did the other nine runs, so
the new wait had never been entered. A launcher that cancels each restore at once, and then creates a staging collection of its own, showed
both outcomes in one short run. The restore's own staging was still there 8 s after `wait` had answered, and then went, with no violation. The
planted one, which the agents left alone, was reported as `RESTORE` after 2 minutes, and again by the closing restore into a new cluster.
A second such launcher, which went on creating them, was stopped before its verdict.

## The fourth pass

It added what the product's later changes had put at risk: secondaries that trail under a log holder, chunk moves by hand in a rewind, a
client's write to staging, and backups that end or are cut off at narrow moments. Unlike the earlier passes, this one read some of the product.

**What a write to staging must do.** The manual says that it fails the restore, but a client cannot always tell whether its write took effect.
So the restore may fail, and if it reports success it is compared as ever. The client names the collection's UUID, or a late write would
create a collection, or change one that had been switched in.

These runs followed the product as it changed, on a busy 32-core machine.

| Commit | Seed | Minutes | Kind | Faults | Operations checked | Violations |
|---|---|---|---|---|---|---|
| 27567e8 | 101 | 8 | Writes to staging and moves in rewinds | 82 | 36,360 | 1 |
| | 102 | 12 | No writes to staging or moves in rewinds | 130 | 80,450 | 0 |
| | 103 | 10 | The same, 7.0.34 | 118 | 50,030 | 0 |
| | 104 | 10 | The same, 8.3.7 | 109 | 59,504 | 0 |
| 7516510 | 105 | 10 | Mostly trailing members | 104 | 37,743 | 0 |
| | 106 | 10 | The same, mostly backups, 8.3.7 | 117 | 55,756 | 0 |
| e90c639 | 107 | 12 | Writes to staging | 138 | 41,841 | 0 |
| | 108 | 12 | Mostly those and moves in rewinds, 7.0.34 | 140 | 45,290 | 0 |
| | 109 | 12 | The same with cancels and blackouts, 8.3.7 | 139 | 50,394 | 0 |
| abe9f1b | 110 | 15 | 20 MB | 162 | 99,241 | 0 |
| 7505ceb | 111 | 9 | Writes to staging | 110 | 36,189 | 0 |
| | 112 | 9 | Mostly those, 8.3.7 | 99 | 36,556 | 0 |
| 424b78d | 121 | 15 | | 162 | 86,500 | 0 |
| | 122 | 15 | 7.0.34 | 159 | 81,702 | 0 |
| | 123 | 15 | 8.3.7 | 155 | 89,720 | 0 |
| | 113 | 4 | Namespaces | 28 | 10,425 | 0 |
| | 114 | 4 | Namespaces | 22 | 15,807 | 0 |
| With 3a248e2 | 131 | 15 | | 166 | 78,689 | 0 |

The violation is the defect that the new step was written for, on code from before [its fix](staging-guard.md). A client deleted from staging,
and a load of that collection reported success with 4,780 of 5,976 documents. After the fix, these runs sent 36 such commands and no restore
reported success over one. The other 20 of the 56 steps sent none, as when the block or the switch came first.

## The fifth pass

The product had gained two things that only a store of release 0.1.0 should bring about: a read that fails because a
[capped collection's order](capped-order.md) is lost, and a full backup that the agents start to save it. The checker would have let both
pass, as it excuses any read that fails and did not ask who started a backup. Each is now a violation. Neither rule has met a broken build,
and the second sees only a backup that is running when `status` is asked.

The checker never moves a capped collection, so it is unlikely to meet the first. That was tried once, without faults, on 8.0.23 and 8.3.7:
capped collections went through `moveCollection`, `movePrimary`, `convertToCapped` and a rename across databases, with `--retain 20s`. Three
times the earlier log expired and the agents restarted. No compacted base lacked an order, no full backup began, and a rewind and a load were exact.

One run on 5139e2c (seed 141, 15 minutes, 154 faults, 40,888 operations) had no violation. The table below has the rest.
These runs of 15 minutes each completed only 6 to 10 restores, so they say far more about the log and reads than about any one step of a restore.

The pass ended with five runs on commit 1a647cc, one or two at a time on a shared 32-core machine, with no violation.

| Kind | MongoDB | Seed | Minutes | Faults | Operations checked |
|---|---|---|---|---|---|
| All steps | 8.0.23 | 151 | 15 | 160 | 56,506 |
| | 7.0.34 | 152 | 15 | 158 | 53,809 |
| | 8.3.7 | 153 | 15 | 168 | 57,212 |
| Restores | 8.0.23 | 142 | 5 | 57 | 18,430 |
| Namespaces | 8.0.23 | 154 | 8 | 52 | 17,988 |

Three of `RandomMixIT`'s six soaks, one on each version, passed with 3a248e2, and all six on d771139. In one soak between the two,
MongoDB 8.0.23 itself [crashed](random-mix.md#not-covered) before the restores.

## The sixth pass

Until now every fault passed within 46 s, the store and the cluster always had one history, and no restore wrote files. The product had
since gained promises about each. This pass read the product where it had to aim a fault or break a build, and wrote none of it.

| Question | Options | Chosen, and why |
|---|---|---|
| How long must a member stay frozen, to tell going round it from waiting for it? | A long fixed time; until the command ends | Until the command ends. A build that waits then never finishes, and a right one costs seconds: two backups took 7 s past two prepared transactions |
| What is owed after the checker has destroyed something? | Drop the retention rules for such runs; record the loss | A `Loss` names its times, objects and period, and excuses only those. An old bucket's times are owed again after the next backup |
| How is a command made late? | Freeze its agent at a random moment; hold the message in the relay | The relay. A freeze rarely falls between a send and its arrival, and the relay picks commands by name |
| How is an agent stopped in mid-swap, which takes milliseconds? | A hook in the product; watch the folder | The folder. A table's file name appears a second time only when it is renamed over. It fired in each of the three restores that reached a swap, and in the broken build left the files half swapped |
| How is a member seen that serves wrong data only until it is mended? | Compare after the restore; read all the time | Both. Each member sums a collection at a snapshot of its own choice, and a peer is asked at that time |
| How does a clock jump? | libfaketime under `mongod`; send the time as a peer would | Both, as 8.0 hangs at its start under libfaketime. That cost the first run its end |

No loser was built, except that last one.

### Broken builds

One build with five switches, each a line or a few. Each was run with one step, and the first two together.

| Break | Reported as |
|---|---|
| One document in a collection gets a wrong index key, which no sample holds | `EVERY_MEMBER`: `validate` on all three members. The restore had reported success |
| No witnesses are inserted, and the flags are not checked | `EVERY_MEMBER`: `validate` on all three members of a shard. Only the check straight after the restore saw it, and not the last one, as later writes set the flag |
| The barrier lets `mongod` start | `EVERY_MEMBER`: the member ran on half-swapped files, and aborted on one of them |
| The ballast is 1 MB smaller, so the arm stops nobody | The record had 10 direct reads that differed from a peer's, one with 9 documents of 53, and a peer that aborted on a duplicate key. The run was stopped before its verdict, to free the machine |
| A restore's catalog commands carry no token | **Missed.** The one that was held back set a zone on a staging collection, which shows nowhere. The step should always hold one that sets a TTL |

**Wrong guesses.** My first break of the guard shrank the arm's padding to one byte, and the run was clean. I had forgotten that the arm also
carries the record for the log, which is probably more than the ballast leaves room for; that run's logs were not kept. The second removed
the ballast, and the members refused the files, as they took them for swapped already. So a broken build proves nothing until its break has
been seen to bite.

### Runs

On a 32-core machine shared with other work, at load averages of 50 to 300. At the upper end a step took two to three times as long.

| Commit | Seed | MongoDB | Steps that ran | Faults | Operations checked | Result |
|---|---|---|---|---|---|---|
| 6867576 | 201 | 8.0.23 | Deleted image, frozen primary, old bucket, old disks, clone, late commands | 103 | 155,444 | No violation. Ended early at the clock jump, by the checker's fault |
| cf56dae and a little later | 202 | 8.0.23 | Files: whole, one collection, an agent frozen in the swap | 35 | 19,255 | Clean |
| The same | 204 | 7.0.34 | Full store in a backup and a rewind, frozen primary in a load, an old disk after a swap | 59 | 23,804 | Clean |
| Just before d89f6a2 | 208 | 8.3.7 | One restore by files | 28 | 3,770 | No violation. Ended early: the client that writes to staging met a view |
| The same | 209 | 8.0.23 | A cancelled restore by files, old disks | Not counted | Not counted | **A backup never ended.** Stopped by hand after 6 minutes |
| d89f6a2 | 208 | 8.3.7 | Two clock jumps, an agent frozen in the swap, two writes to staging in restores by files | 65 | 20,753 | Clean |
| ed46485 | 209 | 8.0.23 | The same as before, then a frozen member that misses the swap | 23 | 23,546 | Clean |

**Old disks cut off the agents that outlived them.** The driver remembers a replica set's highest election, and takes any primary with a lower
one for stale, for as long as the client lives. The step holds one election on the timeline that is then lost. In seed 209 that was the config
group's and the agents kept running, so all nine lost the control tables. `status` showed it, and no data was wrong. `OldDisksIT` could not
see it, with one member and the same term on both timelines. A client that rejects its group's only primary for 15 s is now replaced. With that, the
same seed met the same rejection, and its backup was done 60 s after the disks went back.

### Seen, and not violations

- With three of a rewind's commands held back, among random faults, writes stayed blocked for 141 s. A command that gets no answer holds its
  job for about a minute.
- A store that takes no writes fails a restore after 2 minutes and 45 takeovers.

### The tests that other changes had touched

All 77 test files that were changed or deleted between e7d4c2e and 6867576 were compared with their earlier form. Three checks had become less strict.

| Test | What had gone | Now |
|---|---|---|
| `LostOrderIT` | It took the full backup that it used to wait for. The agents had stopped starting it, and no record says why | Found by reading. Only bases from before the first release lacked that order, and the test went with the code for them |
| `FailedRestoreIT`, `PastTheBlockIT` | Both had failed a rewind while it rewrote, and repaired it with a rewind. The product now survives both faults, which left that path untested | A client that keeps writing to staging brings it about |
| The simulation's `ExactOrFailed` | A restore from another store needed no dirty span at all when it changed data | It needs one in the ledger or in the control tables |

## The seventh pass

It added `undo`, `changes`, `diff`, `find`, `forget` and kept backups. The rules come from the manual. The product was read for the shape of its
JSON, to break builds, and to mend the two defects below, so those two fixes and their checks have one author.

| Question | Options | Chosen, and why |
|---|---|---|
| What should an undo leave? | A model of the three-way merge; replay the clients' good writes alone | The replay. It shares nothing with the product. Every write sets a value that is never used again, so "written since" needs no reasoning about values |
| How does a lost write show, if a later one sets the same field? | Compare last values; a counter; a list of write ids in each document | The list. It also tells whether a write with no answer was made. It replaced a step that had only a counter, and so no conflicts, deletes or shard keys |
| What stops a build from listing everything? | Nothing, as "undone or listed" allows that; a listing needs a cause in the clients' record | The cause. That rule found the first defect |
| How does a fault meet an undo that writes for seconds? | Random timing; wait for a client to see a repaired document | Both. Seven orders in eight have no writer, so only the undo can change them |
| How are erased documents kept from spoiling the exports' comparison? | Teach every rule about them; make and delete them between two snapshot reads | The second |

No loser was built.

### Broken builds

| Break | Seed and step | Reported as |
|---|---|---|
| An undo merges with the store's last state in place of the live document, so it overwrites only what is written while it runs | 312, `undo` | `LATER_WRITES`: 550 of 1,200 orders after the first run, and 803 after the second. Both had reported success |
| A second undo takes the first one's writes for a client's | 312, `undo` | `UNDONE_OR_LISTED`: 8,921 orders after the second run, with counters subtracted from twice. The build also still had defect E, and showed it |
| No guard: the ballast is 1 MB smaller | 303, `files_swap` without an agent | `EVERY_MEMBER`: 9 direct reads that differed from a peer's, one with 2 documents of 3,988, and the member's abort 3 s later. Seed 301 showed nothing, as it drew a cancel and so nothing was switched in |
| An unfenced command: `applyOps` carries no token | 302, `late_commands` | `LIVE_DATA`: a late `collMod` put a TTL back on one shard, and a late update forbade migrations. Also `STORE_ALONE`, for that index |

### Runs

On MongoDB 8.0.23 and a shared 32-core machine, at load averages of 70 to 200.

| Seed | Build | `--for` | Steps that ran | Faults | Operations checked | Result |
|---|---|---|---|---|---|---|
| 311 | Before both fixes | 3m | One bad deploy, undone twice | 56 | 24,620 | Clean |
| 313 | The same | 10m | Five bad deploys, 10 undos | 110 | 115,882 | **E**, twice |
| 321 | The same | 4m | `search`, `forget`, `--keep-daily` | 53 | 25,874 | **F** |
| 313 | With both | 7m | The same five | 103 | 128,076 | Clean |
| 321 | With both | 4m | As before | 49 | 32,333 | Clean |

Two more runs, of seed 321 and of a broken build, were stopped before their verdicts to free the machine. No run in this table lost a write or subtracted twice.

**E: a false reason.** Six orders stayed damaged and were listed as held by another document's unique value, in a collection with no unique
index. Each had a damaged shard key, and its range had since moved. Its old shard still had it as an orphan, and a shard's `_id` index holds
orphans too, so the way back was refused as a duplicate. The undo's own tests had deleted orphans at once. Waiting would hold the lock for
`orphanCleanupDelaySecs`, and deleting an orphan is MongoDB's business, so such a document is still listed, now with the true reason and
the remedy. Any other refusal on that second try had been given the same false reason. The checker accepts the new reason only for an order
whose damage changed its shard key or deleted it. In the repeat it was given 25 times, and the old one never.

**F: `history` passed over kept backups.** `list` offered a kept backup's time, and `history` began at the log. For a document that only
such a backup held, it would have said that there was none at any time kept. The rule that found this is as old as the checker, and needed only the option.

**A wrong guess.** I expected defects where an undo races with clients and faults. Both were where two features meet, and needed no fault.

**Thin.** Of the five bad deploys after the fixes, one was undone by a span with deletes, and the one cancel arrived before the first write.
The new steps have not run on 7.0 or 8.3, or mixed with the other steps. `copy`, exclusion and `--reverse` have no step.

Those runs came before `undo` stopped following a document whose shard key changes while it runs, which it gave up so as never to change another shard's
document with the same `_id`. Seed 313 with `break_undo` alone was run once more after that. No write was lost, but `UNDONE_OR_LISTED` failed for 41 orders and then
for 3. The 8 that it printed were listed as "its _id now has another shard key; run the undo again", a reason that the checker does not accept. The checker was left
as it is: either the undo should run those ids again by itself, from the log, or the rule should allow it.

### Two more runs

On 8.0.23, after an orphan had stopped being an excuse for a conflict.

| Seed | `--opening` | Faults | Operations checked | Result |
|---|---|---|---|---|
| 1 | `undo`, `search`, `forget`, `files`, `part`, `documents`, `hourly` | 221 | 56,489 | No violation. It was stopped before the closing checks of the members and of the store alone |
| 2 | `frozen_primary_backup`, `late_commands`, `delete_image`, `old_bucket`, `break_undo` | 115 | 54,721 | One violation: an [empty staging collection](bugs/trial-collection-outlives-restore.md) stayed for 12 s |

The manual also gave six clean runs that are in the tables above: seeds 202, 204, 208 and 209 of the sixth pass, with `--for` 4m, 10m, 7m and 4m and
13 restores by files among them, and seeds 313 and 321 of this one, with 11 undos and one `forget`.

## The eighth pass

The last check before release 0.2.1, by two models that wrote none of the product. `--opening` forced every step once on 8.0.23,
as a shuffled deck of 35 steps would not end in the time. [A table below](#each-run-of-the-eighth-pass) has the steps, faults and operations of each run.

| MongoDB | Commit | Options besides `--mongodb`, `--keep` and the steps in `--opening` | Minutes | Load average | Violations |
|---|---|---|---|---|---|
| 8.0.23 | 1c96ca44 | `--seed 401` | 7 | 37 at the start, 117 at the end | 0 |
| 8.0.23 | f5b1d93f | `--seed 313` | 15 | 55 to 145 | 2: [an undo missed a prepare](bugs/undo-misses-a-prepare.md) |
| 8.0.23 | 8a23011b | `--seed 2` | 14 | 59 to 112 | 18: [a backup failed on known damage](bugs/backup-fails-on-known-damage.md), and 17 from [an old bucket](bugs/old-bucket-withdraws-unproven-times.md) |
| 8.0.23 | f57d44e9 | `--seed 402 --keep-daily` | 21 | 31 to 117 | 0 |
| 8.0.23 | c1720c47 | `scripts/check-hosts 405 --for 8m` | 11 | 141 to 304 | 0 |
| 8.0.23 | c1720c47 | `--seed 403` | 13 | 137 to 388 | 0 |
| 8.0.23 | cbf65602 | `--seed 313 --for 1s` | 10 | 35 to 312 | 0 |
| 7.0.34 | 1c96ca44 | `--seed 401 --for 1s --keep-daily` | 23 | 88 to 145 | 3, from the shell |
| 7.0.34 | f57d44e9 | `--seed 403 --for 10m`, with the deck below | 13 | 30 to 86 | 0 |
| 7.0.34 | c1720c47 | `--seed 405 --for 7m --methods files`; of its deck only `delete_image` ran | 18 | 140 to 382 | 1, by the checker's fault |
| 8.3.7 | 8a23011b | `--seed 402 --for 1s --keep-daily` | 17 | 46 to 114 | 0 |
| 8.3.7 | 6d6805a2 | `--seed 404 --for 10m`, with the deck below | 14 | 45 to 300 | 0 |

The deck was `--opening full,load,rewind,files,hourly --steps part,documents,auto,contest,cancel_backup,in_a_row,tidy,cancel_restore,move_in_rewind,cut_off_backup`.

**Seeds that had been run before found all three defects.** Two are races, which a seed does not fix. The third came with a fix for moved stores, whose cost
the manual gave for a move and not for an old bucket. The trial collection that seed 2 had found did not come back.

**The shell's hang-up.** One run was started with `&` from a shell that ended four minutes later. The router was under SIGSTOP just then, so the kernel sent it SIGHUP, and it
stayed down for 95 s. The checker does not know the state `unknown`, which `wait` then rightly gave. It was left so: within its own faults no command should give that answer.

**The checker's mistake.** It insisted that the closing `verify --from` exit with 0, which cannot be if a deleted image has not expired yet. One that names only damaged objects now
counts as an answer. `VERIFY` still requires that the run deleted each of them. One model made that change and the other read it.

**Steps that tried less than their names say.** `frozen_primary_restore` was refused after 2 minutes with nothing changed, which `ENDS` allows. In the namespaces `documents` named
an id that did not exist at that time, so it restored nothing. A later run took that step again, and did restore.

### The soak tests

They ran once, at 230db1a. `SimulatedWeekTest` broke [its bound on a seal's size](cost-of-the-fixes.md#larger-seals). Thirteen of the 14 classes on real clusters passed.
`TwoCatalogsIT` gave no result. At its ninth seed, 108, MongoDB 8.0.23 crashed in the test's own `collMod` of a name that was a view, while no Cutline command ran.
The test then waited for that shard until it was stopped. That is not mended.

### Each run of the eighth pass

These runs were made on 8 January 2027, on the last commits before release 0.2.1, on a shared 32-core machine. None found a wrong document,
a lost write, or a restore that reported success over the wrong state. Every step ran on MongoDB 8.0.23.

| MongoDB | Commit | Seed | Steps that ran | Faults | Operations checked | Violations |
|---|---|---|---|---|---|---|
| 8.0.23 | 1c96ca44 | 401 | `clone`, `full`, `contest`, `hourly` | 43 | 15,346 | 0 |
| 8.0.23 | f5b1d93f | 313 | `undo`, `cancel_undo`, `break_undo` | 139 | 87,870 | 2 (A) |
| 8.0.23 | 8a23011b | 2 | `frozen_primary_backup`, `late_commands`, `delete_image`, `old_bucket`, `break_undo` | 101 | 56,732 | 1 (B), 17 (C) |
| 8.0.23 | f57d44e9 | 402 | `files_swap`, `black_out_restore`, `cut_off_backup`, `frozen_primary_restore`, `lose_majority`, `full_store_restore`, `black_out_backup`, `full_store_backup`, `old_disks`, `tidy`, `clock_jump`, with `--keep-daily` | 125 | 83,090 | 0 |
| 8.0.23, `check-hosts` | c1720c47 | 405 | `load`, `rewind`, `cancel_backup`, `auto`, `documents`, `search`, `forget` | 53 | 23,146 | 0 |
| 8.0.23 | c1720c47 | 403 | `files`, `part`, `in_a_row`, `cancel_restore`, `move_in_rewind`, `write_to_staging` | 120 | 26,187 | 0 |
| 8.0.23 | cbf65602 | 313 | `undo`, `delete_image`, `documents`, with the fixes for A and B | 84 | 38,112 | 0 |
| 7.0.34 | 1c96ca44 | 401 | `undo`, `search`, `forget`, `cancel_undo`, `break_undo`, with `--keep-daily` | 230 | 104,469 | 3 (D) |
| 7.0.34 | f57d44e9 | 403 | `full`, `load`, `rewind`, `files`, `hourly`, `auto`, `part`, `contest`, `cut_off_backup`, `tidy`, `in_a_row` | 116 | 44,603 | 0 |
| 7.0.34 | c1720c47 | 405 | `clock_jump`, `black_out_restore` by files, `delete_image` | 71 | 26,014 | 1 (E) |
| 8.3.7 | 8a23011b | 402 | `undo`, `search`, `forget`, `cancel_undo`, `break_undo`, with `--keep-daily` | 148 | 91,871 | 0 |
| 8.3.7 | 6d6805a2 | 404 | `full`, `load`, `rewind`, `files`, `hourly`, `auto`, `in_a_row`, `move_in_rewind` | 107 | 36,377 | 0 |

| | Promise | What happened | State |
|---|---|---|---|
| A | `COMPLETES` | Two undos [failed beside a client's transaction](bugs/undo-misses-a-prepare.md) that was being prepared. Running each again finished it | Fixed in 0fead78d |
| B | `COMPLETES` | A backup [failed on a deleted image](bugs/backup-fails-on-known-damage.md), where it should have copied that group | Fixed in ab9db882 |
| C | `KEPT`, `HOURLY` | The bucket went back to before a full backup that was 32 s old. [A minute was withdrawn](bugs/old-bucket-withdraws-unproven-times.md) that the oplogs held, and a shard was copied again | Fixed, unless the member had restarted, when `old_bucket` can report it again |
| D | `COMPLETES`, `INTERFACE` | The shell that started the run hung up the only router, which stayed away for 95 s. An undo gave up and `wait` answered `unknown`, both as documented | No fault of Cutline's |
| E | `COMPLETES` | The checker waited for a clean `verify --from`, though an image that it had deleted had not expired. So that run made no export or restore from the store alone | The checker's fault. It is mended, and the run was not repeated |

That is thin evidence: most steps ran once on a version, and so tried one of their variants. No run was on the release's own commit.

| Not run on these commits | Last result |
|---|---|
| `cancel_undo`, `break_undo` and the whole of seed 2 again, with the fixes for A and B | A and B, which are races. Each fix has a test that forces its race |
| On 7.0 and 8.3, the steps that the table does not give for them | No violation in the few that ran on earlier builds |
| A long run of all steps, and more than 4 MB of data | No violation, before the steps with a fault of their own existed |
| A restore by files with `--from` into a full store | None |
| Separate machines, and so power loss | No violation in an earlier build's checker run |

## The ninth pass

On f235b9bf, beside other work, at a load average of 100 to 200 on 32 cores.

- **7.0.34, seed 1001.** It took nine steps under 172 faults, and checked 33,851 operations. Its one finding, reported twice, was a rewind that had not ended after 6 minutes. Each of that rewind's stops that names a cause names an injected fault or a lack of progress, and it began to rewrite 15 s after the limit. It was not run again on a quiet machine.
- **8.3.7, seed 1002.** It took 26 steps in 77 minutes under 886 faults, and checked 290,722 operations. It found no wrong data, and two violations of `COMPLETES`. An undo failed, and said so, after eight attempts without progress amid faults. The standby paused, as `delete_image` had removed an object that it needed, which the checker does not excuse. Neither was followed up. Judging them took over 15 minutes more, as one rule searched the whole history for each time in each list. It no longer does.
- **`--soak`.** Of 32,768 fresh seeds, [three were misjudged](bugs/simulations-misjudge-three-seeds.md). A busy group's [stored bytes](bugs/busy-group-stores-more.md) were over their limit.

## The scripted faults

These are the tests on real processes that stand beside the checker, and their measurements.

| Test | Faults |
|---|---|
| `StalledHolderIT` | A worker, a log holder and the leader are each stopped for 40 s with a write on its way. The store must refuse it |
| `FolderStoreIT`, `AzureStoreIT` | The same three stalls and the demo's job, on those stores |
| `LostNodeIT` | A member and its agent die part-way, with ordered and with random ids; one in every group at once, while the oplog wraps |
| `LaggingShardIT` | A shard's majority is 30 s behind; one secondary stops replicating; both acknowledge writes that they do not apply |
| `LostMajorityIT` | A shard, and then the config group, loses its majority and returns |
| `TroubledAgentIT` | An agent is cut off from the database, hangs while its heartbeat runs, or gets SIGTERM; all agents are killed |
| `TroubledMemberIT` | A rollback, a config failover, a paused member, an old disk and an empty one |
| `PreparedTransactionIT` | A transaction stays undecided from before the log begins, or while its documents are copied |
| `StuckTransactionIT` | A primary stays frozen and its successor keeps a decided transaction prepared, through two backups and a takeover |
| `LastingErrorIT` (soak) | An error that never passes; a bucket that is emptied under the agents |
| `LogGapIT` | Every member's oplog wraps while no agent runs; only the holder's does |
| `StoreOutageIT` | A minute each of 503, 403 and a full store; cut and corrupted uploads, and lost replies |
| `ConflictIT`, `ScheduleIT` | Fifty commands at once; a killed command; `cancel`; ticks while agents die |
| `CopiedClusterIT`, `OldDisksIT`, `ClockJumpIT`, `ChangedTopologyIT` | Copies from disk snapshots; disks and a bucket put back; a server's clock jumps; shards rebuilt, renamed and converted |
| `WrongClocksIT` | Agents' clocks are minutes off |
| `BatteredLoadIT`, `BatteredRewindIT` | In each of six steps of a restore, its holders, a shard primary, the config primary or the router is killed |
| `StalledLoadIT`, `StalledRewindIT` | A restore's worker or leader is stopped for 40 s, or until after the end; a primary freezes in mid-write |
| `FilesFaultsIT` (on a replica set) | In a restore by files: a build, an agent and a starting member are killed; an agent dies in mid-swap; files rot, with and without a trace in their times; a member and its agent freeze, or are away; all members crash after `j: true` writes. As a soak: `cancel` at three steps |
| `FilesMembersIT` (the same) | An initial sync across the arm, on each MongoDB release; a supervisor, during an index build. As soaks: delayed members, one without indexes, an arbiter |
| `FilesLateMemberIT` (the same) | A member whose build does not end, and one that is down through a restore and a `forget` |
| `DamagedStateIT` | A flipped bit in the mark, the newest ledger version and the newest log link |
| `HugeIdsIT` (soak) | Two 5 MB ids before each of 30 backups |
| `FailedRestoreIT` | `cancel` on either side of the first live change, a damaged object, and the repair |

Figures from one run of all of them, four classes at a time, on a 32-core AMD EPYC machine that was busy with other tests, with
MongoDB 8.0.23:

| What | Measured |
|---|---|
| From a holder's fault to its successor in status, 30 times | 3.2 s least, 6.9 s median, 9.8 s most |
| The same for a holder that hung, in a run of its own | 11.3 s |
| Handing over on SIGTERM | 0.5 s |
| Read twice after a node died part-way through 118 MB | 0.6 MB with ordered ids, 2.7 MB with random ones |
| From a lagging majority catching up to the backup being done | 0.8 s |
| A backup begun just as the log holder's member stops replicating | 4.8 s in all |
| From losing a majority to the failed outcome | 51 s for a shard, 47 s for the config group |
| `cancel`, the command's start included | 1.2 s |

What a holder reads in the 2 s before it dies can be missing from
`bytesRead`, so the bytes read twice are a lower bound.

### Across machines

*Release 0.1.0, or a build shortly before it.* These faults were applied to [48 shards of three machines each](earlier-figures.md#from-3-to-48-shards), under uneven updates and cross-shard transactions. A power loss drops unsynced writes.
"Equal" means byte for byte with a snapshot read at that time.

| Step | Faults | Result |
|---|---|---|
| A backup limited to 3 MB/s a shard | A shard 30 s behind throughout. A holder stopped for 40 s. Another holder, a shard's primary and the config primary lost power and stayed down. A holder cut off one way for 32 s. A store host without power for 6 s | Done in 212 s, of which 88 s was waiting at the cut. The stopped holder was replaced in 7 s |
| Choosing a second | All eight store hosts lost power as soon as `status` showed it as restorable | It stayed restorable |
| A load to that second | The three machines still down, and a fourth, a holder and primary, lost power | Done in 49 s. 9,601,853 documents, equal |

[The entry on 48 shards](forty-eight-shards.md) has other such runs.

## The checker in full

Its steps, faults and rules as of 8 January 2027. The manual has [the promises](../docs/promises.md) and [how to run it](../docs/fault-tests.md#the-checker).

### The workload

Four clients write at majority: updates with each operator and with pipelines, replacements with shuffled fields, deletes, transfers across shards, changes of a shard key, and moves of a value
under a unique index. Ids are of nine BSON types, and one collection has a default collation.
Indexes are single, compound, multikey, partial, hashed, hidden, TTL and unique. Meanwhile chunks move, and a second database meets constant DDL, `movePrimary` included.
`--megabytes` sets the size of the data, 4 by default.

The operator takes full and hourly backups, and restores by load, by rewind and by files: everything, one collection, under a new name, or single
documents. During half of the restores the four clients and the chunk moves go on. These steps aim at narrow moments:

| Step | What happens |
|---|---|
| `in_a_row` | Each backup is asked for the moment that the last has answered, and some are cancelled as their workers start |
| `cut_off_backup` | An agent loses the store just before or after it begins a copy, or writes the outcome |
| `busy_rewind` | One collection of 24,000 damaged documents is rewound while a client inserts there. `get` must find an insert that was taken back, at its own time |
| `recent_rewind` | The last seconds are rewound, with no restore or full backup between, so that shards read their primaries' snapshots |
| `move_in_rewind` | Chunks are moved by hand without pause, mostly those of the collection with a collation, and mostly from the moment that writes are blocked |
| `index_kinds`, `defer_indexes` | Text, geo, wildcard and collated indexes are added and restored by files, the second time with `--defer-indexes` |
| `write_to_staging` | A client inserts, updates, deletes or builds an index once in a `cutline.staging.*` collection, up to 2 s after the fill begins |
| `late_commands` | Up to three of a restore's commands to MongoDB are held back, among them one that sets a TTL. They are delivered after it has ended and users have changed a TTL, documents and the catalog |

These try the commands that find, undo and erase:

| Step | What happens |
|---|---|
| `undo` | A bad deploy spoils about 9,200 of 9,600 orders: a price, a counter, a nested field, the shard key, and a field that it removes. It also inserts. It is undone twice, by `--bad` among good writes or by a span with deletes, mostly with `--counter`. All the while chunks move, and eight clients update, move and delete 1,200 of those orders |
| `cancel_undo` | The same, after an undo that is cancelled about when it begins to write |
| `search` | `find` and `diff` at the times of snapshot reads, with filters that scan, that name an `_id`, and that need the server |
| `patterns` | One collection is restored, by a pattern with exceptions for all else that it matches |
| `drill` | One value is changed and restored. `verify --time` must fail before and pass after, and the result and `list` must be true |
| `tenant` | Two tenants delete their documents in several collections, and an undo gives one of them theirs back. In one they share their ids |
| `names` | A backup is labelled, listed and described, and a restore to it is tried under `--protect` without `--confirm` |
| `lock_kept` | On MinIO, a backup is taken with `--keep` under `--lock kept`. The run then ends with a wipe of every version that can be deleted, under load and faults. Each such backup must restore into a new cluster, both beside what the agents wrote afterwards and after a second wipe |
| `forget` | 40 customers are deleted and 5 of them forgotten. Then `get`, `find --from`, `undo` and `restore --only` ask for them |

These bring a fault of their own, and the random faults rest while it lasts:

| Step | What happens |
|---|---|
| `frozen_primary_backup`, `frozen_primary_restore` | A shard's primary freezes just before it hears that a transaction commits, so its successor keeps that prepared. It stays frozen until the command has ended, so waiting for it cannot pass for going round it |
| `full_store_backup`, `full_store_restore` | The store serves reads and refuses every write: for 1 to 2 minutes, or until the restore has ended. Half of the restores use `--from --no-undo` |
| `throttled_restore` | The store answers SlowDown above 20 to 59 requests a second |
| `delete_image` | One or all of the objects of a group's newest image are deleted |
| `old_bucket`, `old_disks` | The bucket, or every member's disk, goes back to before some writes, a backup or a restore |
| `clone` | A cluster is made from this one's disks, with agents that have the store's keys. It is told to back up, restore, delete and prune, and then restores with `--from` |
| `clock_jump` | Cluster time jumps 150 s, which is more than `--retain`. On 7.0 a primary really runs with a fast clock. Later servers hang under libfaketime, so they are sent the time as a peer would send it |
| `break_undo` | As `undo`. When a client sees the first repaired order, a fault meets every group at once |
| `files_swap` | A member misses a restore by files, frozen, with its build held, or without its agent or its machine; or gets its earlier disk back afterwards; or its agent is killed or frozen between two of the swap's renames; or its build pauses under `--wait-for all`; or its stopped TTL monitor makes its shard load alone |
| `files_shared` | The builds' store is slow, and one member's build is killed or frozen, or its published address leads nowhere. Its two peers must have taken something from another member |
| `many_collections` | 32 sharded collections are restored, and so renamed together. Amid those renames a fault meets every group, and a client tries `movePrimary` |

### What the checker holds a run against

The names are those that it prints.

| Name | Promise | Check |
|---|---|---|
| `EXACT_TIME` | A backup marked done restores to exactly one cluster time T. Every majority-acknowledged write at or before T is present, and none after T. So does every restorable time. | Each `export` and `get` must equal a snapshot read through mongos at T, byte for byte, and must fit the clients' own record of requests and replies. |
| | A transaction takes effect on all shards at once, an aborted one never. | Transfers between accounts must sum to zero in every export. |
| | [`find`](../docs/search.md) gives the documents that matched then. | The same comparison, of the documents that the filter means. |
| | Orphans and migrations do not show. | The same comparison, while chunks move. |
| | A backup's time is after every write acknowledged before it was asked for. | From the clients' record. |
| | The store always gives a capped collection's order. | No restore or `export` may fail for lack of it, even under a fault. |
| `STORE_ALONE` | The store alone is enough to list, verify, read and restore. | A third of all reads use `--from`. At the end the cluster is destroyed and the store restarted. They must still answer, and a restore into a new cluster of three shards must equal the last snapshot. |
| `FENCE` | Only writes from the current fenced holder are kept. A stale holder's are rejected. | In every chain, tokens rise only at seals, one process writes each turn's links, and a link commits only its own writer's slots. |
| | A takeover shuts every slot left open. Objects never change. Seals, plugs and outcomes are never deleted. | From every PUT and DELETE, with the store's answer. |
| | An ended backup's chains are closed, and a chunk that was never committed is removed. | At the end of the run, from the same record. |
| | A token has one holder, and only rises. | Across all answers of `status`. |
| `ONE_OPERATION` | At most one backup, restore or undo runs. A conflicting command is refused, and names what is running. | Three endless backups race; then a backup and a restore ask. At most one may be accepted. |
| `COMPLETES` | If fewer than a majority of any group fails, a backup is delayed but completes. A dead, paused or cut-off holder does not fail a restore, nor does a chunk move, and without a majority it waits. | Any failure that no `cancel`, lost majority or write to staging explains is a violation. So is waiting 6 minutes for an end, a free lock or unblocked writes. |
| | An operation outlives its command, and `wait` survives a config failover. | Most are started with `--no-wait` and followed with `wait`. |
| `MAJORITY_LOSS` | Otherwise the backup is marked failed within 75 s, even with the config group down. | Two members of a random group are killed until `wait --from` answers. |
| `HOURLY` | An hourly backup reads no collection. | Its `bytesRead` must be 0. |
| | The agents take a new image only after a gap, for damaged or [wrong](../docs/self-check.md) history, for a new shard, or for a base of 0.1.0. | No `status` may show such a backup, except after `delete_image` and `old_disks`. A restore by files is no cause. |
| `ONE_OUTCOME` | A failed backup never becomes done, nor the reverse. | All answers about one id must agree, on its time too. `cancel` races the end of backups. |
| `RESTORE` | A restore reports success at exactly T or reports failure, never success over a mixed state. | After each restore, [the judge](../docs/sandbox.md#the-judge) compares documents, options, indexes, views and shard keys with its snapshot at T. |
| | `--only`, `--as` and `--id` change nothing else, and lose no write to the rest. A refused or cancelled restore changes nothing. | The same, against a snapshot from just before. |
| | A client's [write to staging](../docs/restore-interference.md#writes-to-staging) fails the restore, or is repaired. | The restore must fail, or pass the same comparison. If it fails as dirty, another restore must repair the cluster. |
| | A [late staging collection](../docs/restore-interference.md#stale-holders) goes 10 s after the restore ends. | After a restore that changed nothing, `cutline.staging.*` collections are the only difference allowed. They must be gone in 2 minutes, with no load meanwhile: the 10 s, two of the longest faults, and an election. |
| | The switch is one moment, and no write after it is lost. | One client inserts throughout. Its surviving inserts must be an unbroken tail. Other clients' writes from before that tail must be gone, and those after its start must stay. |
| | No time within a switch is offered, even after the bucket has gone back. | No span of any `list` may reach from before a whole restore to after it. |
| | A restore by files leaves nothing behind, whether it is done, failed or cancelled. | Within 2 minutes of the last fault, no data folder may have a side folder, and no member a tripwire. |
| `UNDO` | A restore can be undone. | An export at the time that it prints must hold the earlier state, and every insert that it undid. Targets include times from before earlier restores. |
| `UNDONE_OR_LISTED` | After an [`undo`](../docs/undo.md) that is done, every chosen document is undone or listed. | Each order that `conflicts` does not list must be what its good writes alone would have made, in the same field order. It may not be on two shards. |
| | A field that was written since keeps its value and is listed. The other fields are put back. | An order must be listed if a damaged field was written before the undo was asked for, and may be only if one was written since. Only a counter that was not named may keep its damage. An orphan or a busy client is no excuse. |
| | `--counter` never subtracts twice. A second run is harmless, and finishes a cancelled one. | The same comparison after each run. The result's count must be that of the list. |
| `LATER_WRITES` | An `undo` loses no other write. | Every good update appends its id to its order. Each acknowledged one must be there once, and an order that a client deleted must stay away. |
| `EVERY_MEMBER` | What a restore leaves is on every member, also on one that had an old or empty disk. | After each restore, every secondary's documents, collections, indexes and `dbHash` are read directly and must equal its primary's. |
| | Indexes and multikey flags that Cutline wrote are right. | After each restore, `validate` with `full: true` must pass on every member. |
| | A member that [missed a restore by files](../docs/files.md#a-member-that-missed-it) never serves wrong data, and its agent brings it back. | Every member is read directly about twice a second, all through the run. Any answer must equal a peer's at the same cluster time. A member may exit only on the tripwire or the barrier, and the checker does not mend such a one. |
| `LIVE_DATA` | A stale holder cannot change live data after its restore. | Every snapshot read must fit the clients' record, and its transfers must sum to zero. |
| | A late command changes nothing. | In `late_commands` the catalog must be the same before and after the delivery, and writes must be let in. |
| `KEPT` | Data confirmed as saved is never lost. Every time within `--retain` stays restorable, the floor never passes the last good backup, and deleting an hourly backup keeps its time. | Once a `list` has shown a time, or a backup is done past it, no later `list` may lack it and no command may refuse it until it expires. `--retain` is 2 minutes, with `prune` and `delete`. |
| | Every second after a restore by files becomes restorable. An old bucket loses nothing that the oplogs hold. Old disks and a fast clock lose no earlier time. | The same. The first second after each restore by files is exported, and later restores go to such seconds. |
| | A [kept backup](../docs/retention.md#daily-weekly-and-monthly-backups) outlives its log. | With `--keep-daily`, every `list` must have the first backup and its time. At the end it is exported from the store alone, and compared as ever. |
| `EXPIRES` | Older history goes. | After the last `prune`. |
| `HISTORY` | `history` gives a document's versions with their times. | It must agree with every snapshot read, and show every acknowledged write between its request's and its reply's times. |
| `CHANGES` | [`changes --bad`](../docs/search.md#changes) counts the writes that did the damage, and no migration. | In each bad deploy, its count must lie between the bad writes that were acknowledged and those that were sent. |
| `DIFF` | [`diff`](../docs/search.md#diff) lists exactly the documents that differ between two times. | Its documents at either end must be the difference of two snapshot reads, byte for byte, with and without `--where`. |
| `ERASED` | After [`forget`](../docs/erasure.md) no command gives the document back, and the others are untouched. | `get` must exit with 4. `find`, `undo` and `restore --only` must give exactly the other 35. |
| `VERIFY` | `verify` reports damage and differences, and nothing else. | It must find none, whatever else is going on. |
| `ENDS` | Under a fault that lasts, a restore ends by itself, and blocks no writes without need. | It must end within 4 minutes, done or with nothing changed. If it is not done, a client's inserts may never have paused for 30 s. With `--from`, a full store is no excuse. |
| `GREEN` | A backup is done only if what it depends on is there, and what is listed can be read. | After a deleted image, an old bucket or old disks, an export of the next backup must answer. After `verify`, so must exports of times that are still listed. |
| | `status` tells when the store takes no writes. | From 75 s on, every answer must name a problem. |
| `READS` | A read fails only for a fault of what it needs. | Its reason must blame the store or MongoDB, and that one must have had a fault within 20 s, or members a restart. An agent's fault is no excuse, nor MongoDB's with `--from`. A lost object excuses the reads that name it, and all until the next backup. |
| `OWN_HISTORY` | A [copy of the cluster](../docs/history.md) stands back. | None of its `backup`, `restore`, `delete` and `prune` may succeed, and the store may see no PUT or DELETE from its agents. The original is checked as ever. |
| `TIME_OF_DAY` | A time of day that cluster time jumped over is refused. | `get` at two such times must not answer. |
| `INTERFACE` | Exit statuses are as listed, `--json` prints one value, and a refusal has a reason. | Every command. |

One more promise runs through all of them. **Killing, pausing, cutting off or restarting a node may cost time, never a right
answer, and a node that comes back with an old or empty disk catches up before it answers.** So every check is made under these
faults, with one node of each group, the router and the store broken at the same time:

| Victim | Faults, for 1 to 16 s |
|---|---|
| An agent | SIGKILL, SIGTERM, SIGSTOP; cut off from the store, from MongoDB or from both, with its requests delivered late |
| A member | SIGKILL, alone or with its agent; SIGSTOP; a primary that dies with unreplicated writes; an older copy of its disk; an empty disk, for its agent too |
| Replication | One secondary or both stop fetching, or stop applying; one falls up to 5 s behind again and again; one trails, and then its primary dies with unreplicated writes |
| The router | SIGKILL, SIGSTOP |
| The store | SIGKILL, SIGSTOP; 503s, lost and cut replies, cut and corrupted uploads, late writes |
| A majority | Two members of a group during a backup; every member, every agent and the store during a backup or restore |

Half of the faults in a group aim at the holder that `status` last showed: the operation's, or else the log's. A read that answers must be right.

`scripts/check-hosts` gives each member, the router and the store a network namespace, and needs `unshare` and `ip`. Its faults
last 2 to 46 s: a host is killed, paused, or silently cut off from everything, its peers, the other groups or the store. Cuts from
everything and from the peers are also made one way only.

### Promises that the checker leaves to other tests

| Promise | Stated in |
|---|---|
| Every BSON type, time series, collations, resharding, the order of a moved capped collection and users come back; a time inside a DDL command shows it whole or not at all | [coverage.md](../docs/coverage.md) |
| A gap in the log, or a new shard, starts a new image; a scheduled backup runs once for each tick | [architecture.md](../docs/architecture.md) |
| A successor keeps committed chunks; no agent holds a shard in memory | [architecture.md](../docs/architecture.md) |
| Restoring into another cluster writes nothing to the source's store; `--users`, `--dry-run` and TTL; a dirty cluster refuses backups | [restore.md](../docs/restore.md) |
| A change to staging's options or shard key fails a restore, as does a write to it that the oplog has since lost | [restore.md](../docs/restore-interference.md#writes-to-staging) |
| `verify` names each damaged object and the times that it spoils | [records.md](../docs/records.md) |
| Flipped bits, and sampled documents that differ from the cluster's, are withdrawn and followed by a new image | [self-check.md](../docs/self-check.md) |
| Arbiters and hidden, delayed or index-less members; odd names and metadata; agents of two releases together | [deploy.md](../docs/deploy.md), [coverage.md](../docs/coverage.md) |
| By files: clustered and time-series collections, falling back to a load, too little disk, `--supervised`, and that a build resumes | [files.md](../docs/files.md) |
| `undo`: arrays, odd documents, validators, TTL and unique values; `--where`, `--field`, `--reverse` and the plan; split transactions are listed; what it refuses; a frozen holder delays a client by at most 2 s | [undo.md](../docs/undo.md) |
| `changes`: its other counts, first and last times, and last good times. `find --since`; `diff --field`, and across a drop; every filter means what it means to MongoDB | [search.md](../docs/search.md) |
| `forget`: the date by which the bytes are gone; `history`, `export`, `diff`, a whole restore and `restore --from`; a later document with the same id is kept | [erasure.md](../docs/erasure.md) |
| Weekly and monthly backups, their expiry, and a restore from a kept one; a shorter `--retain` waits a day | [retention.md](../docs/retention.md) |
| An excluded collection is in no image or log, is refused by name, and is left alone by restores | [exclusion.md](../docs/exclusion.md) |
| A `copy` that is killed at any moment restores every time that it offers; it only reads the store, and a wipe does not spread | [copy.md](../docs/copy.md) |
| A locked bucket outlives stolen credentials | [store.md](../docs/store.md#surviving-stolen-credentials) |
| Bounds on stored bytes; what `delete` refuses | [retention.md](../docs/retention.md) |
| `init` refuses a store that ignores `If-None-Match`; times, sizes and spans are accepted as people type them | [commands.md](../docs/commands.md) |
| Every speed: starting workers, ending a backup, the age of the newest restorable second, 48 shards, 1,000 agents | [performance.md](../docs/performance.md), [sizing.md](../docs/sizing.md) |
| Encryption, roles and TLS; credentials are never saved in the cluster | [encryption.md](../docs/encryption.md), [security.md](../docs/security.md) |
| Findings, metrics and alerts | [monitoring.md](../docs/monitoring.md) |

### Limits

- The seed fixes the choices of writes, steps and faults, but not their timing. A violation may take several runs to come back.
- The data is 4 to 40 MB on two shards, with no authentication or encryption. Faults meet backups because `--max-rate` slows them.
- A reply's operation time only bounds a write's own time, so the clients' record allows either state for a request in flight at T.
  The snapshot read decides those.
- In the sandbox, members are cut off from one another only by pausing them or their replication. There and in namespaces a killed
  process keeps its page cache, so only separate machines test power loss. The store's wire is watched only in the sandbox.
- Each order has one client, so only the undo races with it. No client inserts an order again that the bad deploy deleted.
- No DDL runs on live collections during a restore, and no client writes to a collection while it alone is restored.
- MongoDB 7.0 has no snapshot reads of capped collections, so there the checker makes none. It never moves one, and compares an
  export's documents but not their order.
- A clone has other ports and one member in each group. One with the original's host names is left to the simulation and `CopiedClusterIT`.
- If the cluster is away so long that a command answers `unknown`, as [the manual](../docs/commands.md) allows, the checker reports a violation. Its own faults are shorter.
- Snapshots are taken between DDL commands, because mongos has no single answer inside one.

## Where to start

The checker's steps, by what they try:

| Steps | Try |
|---|---|
| `full`, `hourly`, `load`, `rewind`, `files`, `part`, `documents`, `patterns`, `drill` | Backups, and restores by each route and scope |
| `undo`, `tenant`, `search`, `forget` | Finding, undoing and erasing |
| `standby_pause`, `standby_abandon`, `promote`, `promote_excluding` | With `--standby`, a second cluster that follows the store under faults of its own |
| `explain` | `explain` during a slow backup, after it, and after a restore by a random route. Its JSON must have the documented form, and claim no more time than has passed |
| `names`, `goals` | Labels, `describe`, `--protect`, `--objective` and `--check-every` |
| `in_a_row`, `move_in_rewind`, `write_to_staging`, `late_commands` and others | Narrow moments |
| `files_swap`, `old_disks`, `old_bucket`, `clone`, `clock_jump` and others | A fault of their own |

The scripted faults on real processes:

| What fails | Start with |
|---|---|
| An agent | `StalledHolderIT`, `TroubledAgentIT`, `WrongClocksIT` |
| A member, or a majority | `LostNodeIT`, `TroubledMemberIT`, `LaggingShardIT`, `LostMajorityIT` |
| A transaction, or the oplog | `PreparedTransactionIT`, `StuckTransactionIT`, `LogGapIT` |
| The store | `StoreOutageIT`, `DamagedStateIT`, `FolderStoreIT`, `AzureStoreIT` |
| The cluster's history | `CopiedClusterIT`, `OldDisksIT`, `ClockJumpIT`, `ChangedTopologyIT` |
| A load or a rewind | `BatteredLoadIT`, `BatteredRewindIT`, `StalledLoadIT`, `StalledRewindIT`, `FailedRestoreIT`, `UnderminedRestoreIT` |
| A restore by files | `FilesFaultsIT`, `FilesMembersIT`, `FilesLateMemberIT` |

`HistorySimulation` adds copied clusters, old disks and clock jumps, and `MoveSimulation` moves between stores. `FilesSimulation` runs a [restore by files](../docs/files-protocol.md) through elections, rollbacks and initial syncs. Each promise has an invariant class, such as `ExactlyOneTime`.
`MutantsTest` removes one safeguard at a time, and requires a violation.

### Old stores and other people's writes

`src/test/resources/stores` holds stores that earlier releases wrote, with what their clusters held. `StoredFormatTest`, `OldBaseTest` and `OldStoreIT`
compare them. To add one, run `FixtureMakerIT` with `CUTLINE_MAKE_FIXTURES=1`, and `CUTLINE_LAUNCHER` set to that release's `bin/cutline`.

`OutsideSuiteIT` replays the writes of Mongoose's test suite, and compares by `verify`, a rewind and a load. It runs only if `CUTLINE_MONGOOSE` names a checkout with its packages installed.
