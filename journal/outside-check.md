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
| D | Staging collections were still there 4 s after a `cancel`, and went later. [restore.md](../docs/restore.md#stale-holders) allows a late one 10 s, and the checker allowed none | The check was wrong: see below |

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
| `LostOrderIT` | It took the full backup that it used to wait for. The agents had stopped starting it, and no record says why | **Open.** Found by reading. On such a store, backups are done and their restores fail on the order until someone takes a full one |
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
as a shuffled deck of 35 steps would not end in the time. [The manual](../docs/promises.md#results) has the steps, faults and operations of each run.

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
