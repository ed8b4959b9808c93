# The fixed costs of a restore by files

## Problem

A restore of 2 GB on one machine was three times as fast as Percona Backup for MongoDB, and the goal was five, which means 40% less time. [An earlier entry](recovery-time.md#what-is-left) had shown that half of it is not the build.

A thread sampled the stacks of the command and the agents every 15 ms, and the store logged each request. This is `scripts/bench-restore --size 2GB` before any change, with one member and a store 20 ms away.
The machine had a load of about 100 on 32 cores, and the sampled JVMs ran without their start-up caches, so every step is too long. The table shows the order, and who waits for whom.

| Seconds | Step | What it waits for |
|---|---|---|
| 2.3 | The command places its order | Its JVM, then the cluster, and then nine requests to the store in turn |
| 1.4 | The leader checks | Eleven round trips to the store in turn |
| 0.9 | The leader opens its route, and checks the live cluster | Cold code |
| 1.0 | The holder asks for the builds | The 68 manifests, which it reads twice at once |
| 2.2 | The build's JVM starts, opens the store and reads the manifests again | Cold code, and ten round trips |
| 4.9 | The build | Its eight cores |
| 1.6 | The tripwire, and the restart | The server |
| 1.1 | From the member's verification to the arm | **Nothing** |
| 0.5 | The leader notices that the group is ready | **Its next look** |
| 2.1 | The checks, the block, the switch and the tidying | About forty small steps, none over 0.2 s |

## What was changed

No change was timed by itself. The second column is read from that timeline and from the store's log of requests.

| Change | What it takes off the path |
|---|---|
| **The build's JVM starts when the restore is ordered.** It opens the store and reads the manifests while the leader checks | Its start and eight round trips: most of the 2.2 s |
| A shard's doorbell opens its cursor again after 0.1 s. It is on the primary that has just been restarted, and had stayed deaf for a second | The 1.1 s before the arm |
| The leader waits for the builds, the restarts and the end one after another. A wait looks less often the longer it has lasted, up to every 0.5 s | Up to 0.5 s, and half of that on average |
| The holder reads its shard's manifests while the leader checks | Two round trips, and 68 requests that were made twice |
| The command reads the store while it connects, and the store's identity beside its ledger | The connection's 0.3 s, and two round trips |
| The leader reads the catalogs, the server's version and the erasures side by side, and a store's landmarks too | Three round trips |

A build's JVM is [sized by the build](recovery-time.md#fresh-memory-is-slow), which is why it had not been started early. The agent now guesses the size from the largest image in the ledger, and a partial restore is taken to be small.
If the request then wants a heap that differs by more than half, or the other compiler options, that JVM is ended and another is started. One that no build has asked for is ended after a minute. A config server starts none.

## What it gained

**The goal of 40% was missed: a restore of 2 GB takes 22% less time with one member, and 28% less with three.** Those are the medians of `scripts/bench-restore --size 2GB --dir /dev/shm/b`, with eight cores a member, in [the rounds that timed the shared build](build-once.md#whole-restores-on-a-machine-with-no-other-work).
They include every change between the two commits, such as that build and bases that are packed harder.

| Members | Commit | Whole, s | Before the build | The build | After it | core-s a member |
|---|---|---|---|---|---|---|
| 1 | 58da9248 | 9.5, 9.5, 9.9 | 2.1, 2.0, 2.3 | 4.5, 4.5, 4.6 | 3.0, 2.9, 3.0 | 31.6, 32.4, 33.7 |
| 1 | fd5cfcf6 | 7.4, 7.4, 7.5 | 2.1, 2.1, 2.2 | 3.8, 3.7, 3.7 | 1.6, 1.6, 1.6 | 28.7, 29.1, 28.8 |
| 3 | 58da9248 | 15.7, 10.3, 11.1 | 2.5, 2.2, 2.1 | 9.4, 5.3, 5.3 | 3.8, 2.8, 3.6 | 47.3, 35.2, 35.2 |
| 3 | fd5cfcf6 | 7.6, 7.9, 8.5 | 2.4, 2.6, 2.5 | 3.5, 3.4, 3.7 | 1.8, 1.9, 2.4 | 24.2, 25.2, 26.5 |

The goal is 5.7 s with one member and 6.6 s with three, so it is missed by 1.7 and 1.3 s. In the one round that the host left quiet, three members gained 23%.
One member gained 1.4 s after the build and 0.8 s in it. **The time before the build did not fall**, in spite of the round trips that were taken out, and with three members it rose by 0.3 s. The cause was not looked for.

Earlier runs on a busy machine had shown little. Three runs of 2 GB each, in turn, at a load of 180 to 300, took 25.7, 40.1 and 61.7 s before and 27.7, 46.2 and 49.2 s after, which says nothing.
So both versions then restored 20 MB at the same moment, three times, at a load of over 200:

| Seconds | Before | After |
|---|---|---|
| Until the build is asked for | 36.6, 18.8, 17.1 | 37.2, 19.0, 15.8 |
| The build, which at this size is only its start | 17.8, 9.1, 9.6 | 9.0, 5.1, 5.0 |
| From its end until the member is ready to stop | 4.3, 2.2, 1.5 | 9.1, 1.7, 4.0 |
| The whole command | 78.3, 44.2, 38.8 | 74.0, 44.4, 35.1 |

The early JVM halves a build's start. So small a build then waits for the holder's definitions and samples. By the timeline, the saved round trips and waits come to about 2 s, which such a load hides, as cold code takes ten times as long and a round trip does not.

## What lost, or was not built

- **Initialising the build's 592 classes while its JVM waits.** I expected the JVM to compile them from the profiles in its start-up cache. The build then cost 35.6 core-s, against 35.4.
- **Asking for the builds before the leader's checks.** A request needs the placement, and the homes of unsharded collections, which are settled by creating databases. That changes the cluster, so the checks must come first.
- **Linking lambdas ahead of time.** During one restore the leader links 1,292 of Cutline's lambdas, and the holder 1,099. The start-up cache holds only those that have run, and its rehearsal has no cluster. This is the largest cost that is left outside the build, and it is spread over every step.
