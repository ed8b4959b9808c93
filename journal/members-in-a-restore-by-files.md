# A member's part in a restore by files

## The problem
A restore by files has each agent stop its own `mongod`, rename files into its folder and have it started again. No lease can fence that: the
member is down, and it may be a member of the config group that holds the leases. An agent can be killed or frozen between any two steps, and a
member can come back with an old or an empty disk. The protocol had been model-checked. What was left was to write it so that the checks run on
the product's code, and to find what the model had left out: who starts the server, and what an agent knows after its own restart.

## Choices

| Question | Tried or weighed | Chosen, and why |
|---|---|---|
| Where the duty runs | As a chore of the agent's loop | Its own thread, started from the state folder. The loop waits for the member, and a member behind the barrier waits for the agent |
| What a step goes by | A saved stage for each member | The member, its folder and the rows, afresh each time. Any saved stage is wrong after an emptied folder |
| Reporting while the member is down | A report after each step | None between `shutdown` and the start. On a config shard that restarts together, the report would wait for the start that follows it |
| `shutdown` | Unforced, then forced after error 117 | Step down if there is a successor, then always forced. The unforced one is also refused on a lone primary, and protects nothing once the member is a secondary |
| Waiting for the lock | A blocking `flock` on another thread | Polling each 2 ms. It can be abandoned, and it won against a supervisor that looks every 20 ms |
| Who starts a member that is down | The agent, whenever it is down | Only one that it stopped, or that crashed with a missed restore on its disk. After a clean shutdown someone wants it down |
| When to set files aside | At the first crash | At the second. The arm notice says only that an arm may have landed |
| Reads of the control rows | A fixed period | A twentieth of the wait so far, from 10 ms to 1 s. A quick restore loses 5% of each wait, and 144 members that wait for an hour read once a second |
| The sandbox's restarts | A supervisor in the test's JVM | A start script that notes its process id. It also serves the detached sandbox, and tests keep control of members that they kill |

## What the simulation found
`FilesSimulation` runs the real `GroupFileSwap` and `MemberLoop` on three fake members. Its first 50 seeds passed. The next 12,000 found these.

1. **A verified majority could rest on one flawed build** (3 of 4,000 seeds). The first member to finish had a flaw that counts do not show, so its digest
   stood. A second member was emptied and synced from it. It had no ballast and the right counts, so it counted as verified, and the third member's
   different digest only made that one unable. The restore was "done" and wrong. The model had allowed a flaw only in a later build. Now a member is
   verified only once its own build has given the group's digest, even if it needs no files. That costs a build on a member that has just had an initial sync.
2. **A late `shutdown` left a member down for good** (9 of 2,000 seeds), with a start command. The agent noted the run that it was stopping, the member crashed
   and came back, the agent saw another run answering and dropped its note, and then the request arrived. Now the note stays until the server has been
   seen to answer for 30 s. My first count used the clock, and so counted the time for which the agent itself had been frozen.
3. **A request could outlive its purpose** (a few in 12,000 seeds). The driver waits for a server, so a `shutdown` meant for one run can reach the next. A request is now
   withdrawn when it is replaced or no longer wanted, and the member is watched while one is open.
4. **A disk copied in mid-swap and put back left its member down for good** (4 of 2,048 seeds). The agent saw no barrier, read from the rows that the restore had ended, and deleted
   its folder, which by then was the old disk's and held the rest of the swap. No check can be atomic with an operator's copy, and a copy may lack the side folder anyway. So the agent looks
   again just before it deletes, and a swap that cannot be finished now ends like a missed restore: the files are set aside once the others can commit.
5. **A slow member was dropped at the instant that it stopped** (1 of 20,000 seeds). The 15 s for a member that is down were counted from its last report. They now count from when it was last seen up.

Eighteen mutants each remove one safeguard. Three of them were at first "caught" only by the faults above, which showed once those were mended. Random faults
reached them too rarely, so the storm now also aims: a cancel and a crash in mid-swap or right after the arm, and peers that stop replicating while a straggler
has the arm ahead of it. Random faults never needed the offline test, as the arm covers for it. It takes an agent that freezes between deciding to stop its member and stopping it,
while the member is synced afresh with its side folder left in place. `FileSwapChecksTest` takes each part of that test alone.

## What is not covered
- A group of one has one build. There the read-back and the comparison with the server's own index entries are all the proof.
- A member that takes its files after the switch gets the offline test and has the group's digest, but its counts are not compared: clients have written since.
- The simulation takes the lock, the barrier and the order of an initial sync as given. `FilesFaultsIT`, `FilesMembersIT` and the swap's own tests try those on real servers.
- On one machine every connection is over loopback, so no test shows `mongod` refusing a `shutdown` from elsewhere. An agent whose member was at 127.0.0.2, with no logins, found it at 127.0.0.1 and restored it.

## One loop
The agent's loop had been written three times: in the agent, in the simulation and in the stand-in for a thousand agents. `AgentLoop` is now the only one, so the
simulation also runs the real board reader, seats and back-off. It still has its own turns, which are never told to stop, so that only the fence can stop them.
