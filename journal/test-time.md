# Running the tests in less time

A full run took 48 minutes on 32 cores, and the goal was 25. A review by a model that wrote none of the code had found that small classes spend their processor time on
starting and compiling JVMs, and that no cluster started until lint and the simulation had ended.

## What was measured

One run of 172 classes, 20 at a time, on a machine where other work took between a third and a half of the cores. The load average was 200 to 450. It was stopped after 39 minutes.
The 71 classes that had passed, which include most of the long ones, used 25,600 core-seconds. From that, the whole suite needs about 47,000, or 25 minutes of 32 cores with none idle.
So **ordering alone cannot reach the goal**, and about 30 minutes is to be expected. No whole run had been timed on a quiet machine when this was written.

| Sampled every 3 s, which misses much of each short command | Core-seconds |
|---|---|
| Agents. In one sample, 39% was the optimising compiler and 13% the quick one | 13,600 |
| MongoDB | 7,900 |
| Unit tests | 3,400 |
| Commands, of which there were 2,300 | 3,200 |
| Stores; the tests' own JVMs; Maven, with the build and lint | 1,700; 1,700; 540 |

Two shards of three need up to 3,100 threads, and Linux may have only 32,768 process ids. The largest kind, MongoDB's connections, is under a fifth of the threads, so no one setting saves many.

## The choices

| Option | Result |
|---|---|
| Lint and unit tests beside the classes | Kept. The first cluster starts after about 50 s |
| Two Failsafe runs, for large and small clusters | Not built. Each has fixed forks and one environment, and a large class that lacks its tag overruns the threads |
| One Maven for each class, started as its threads fit | Kept. It adds about 3 s to a class, and gives each its own log, flags and cost |
| Strictly longest first | Not built. The large clusters would take every thread at first, and the small ones every core at the end. They are two pools, drawn from in step |
| The quick compiler only, in 60 classes that inject no fault | Kept. The review measured a quarter less processor time from that in one class; it was not timed again. A class with a mere fail point keeps the shipped flags |
| As many carrier threads as simulations, with the serial collector | 80 runs took 58 core-seconds against 76, once, side by side. Each turn had woken an idle carrier. Only the carriers were kept |
| The mutants in a class of their own | Kept. With the seeds, they had not ended after 2,000 s in the run above |
| Waiting for a restorable time inside the test's JVM | Not done. There were 625 `list` to 542 `restore`, so most waits are one look, and the gain is about 4%. It also takes away a second that tests may rely on, so it needs a whole run behind it |

Splitting a class costs a cluster and its agents' compiling. It is done to stay clear of the 20-minute limit, and gains no time while the longest class is shorter than the run.

## Higher thresholds for the optimising compiler

An agent polls, so many methods pass the JVM's 5,000 calls without ever mattering. `bin/cutline` now asks twenty times as many of agents and of the directory server, for users too.

| | The JVM's thresholds | Twenty times those |
|---|---|---|
| `UndoEndedEarlyIT`, once each on a loaded machine: core-seconds in all | 387 | 322 |
| Of those, in agents; and in their optimising compiler | 166; 71 | 112; 18 |
| 500 MB on two shards, a quiet machine, alternately: backup | 3.58, 3.00, 3.04 s | 3.17, 3.01, 3.38 s |
| Rewind | 4.20, 4.14, 4.24 s | 4.24, 4.23, 4.13 s |
| Load | 8.18, 5.94, 6.09 s | 6.36, 5.89, 6.39 s |
| Core-seconds of that whole benchmark | 322, 290, 286 | 271, 270, 283 |

## Causes of chance failures

- **Fresh seeds.** Each run tried 16, so an old bug could refuse any change. The soak run now tries 4,096, and every machine runs the same 2,048 otherwise.
- **Too many threads.** The first rule took the larger of the classes' expected threads and the machine's present ones. Other programs' threads came on top, the machine reached 32,594,
  and the checker rightly reported a `list` whose JVM could not start. They are now added together.
- **Too little processor.** At a load of 300 and more, a write to a config server took 5 s. `SecuredClusterIT` killed a restore at 2 minutes, just as it ended well, and `PastTheBlockIT` gave up on one that
  reached its switch after 90 s. `SpoiledStagingIT` missed a like wait in the same minute, and then ran whole in 103 s on a quiet machine. `UndoIT` ran out of its 20 minutes.
  So the default is 14 classes and 650 threads for each core, which by calculation just fills the cores, and not 20.
- **A class that ran out of time left its cluster running**, which took from all later ones. Each job now ends its process group.

`TailIT` failed once in its clean-up: the primary that a test had killed and restarted began its rollback just then, which closes every connection. That test now waits for the rollback.

The first whole run took 37 minutes on 32 cores, against 48 before, with 15 more classes, a little other work beside it, and most threads still overestimated in the table.

`SearchIT` failed once in its set-up, where MongoDB refused the test's own write: a document went back to a shard that had not yet deleted its orphan. That write is now sent again.

`StalledLoadIT` failed once where MongoDB left a transaction prepared behind the frozen primary. The test is meant to wake that primary then, but knew only one of the leader's two ways to say that it waits for that.
The restore was refused after its 2 minutes, as documented. The test now knows both.

`LaggingShardIT` failed once, on [a needless takeover](bugs/lagging-majority-costs-a-takeover.md).

## Why it is not 35 minutes

With the rebuilds, `drill`, `open` and building together, full runs took 45 and 55 minutes, and the aim was 35. `costs.txt` adds up to about 68,000 core-s, which is 35 minutes of 32 cores with no idle moment and no unit tests.
Its 42,000 class-seconds are 44 minutes at 16 classes at once. So the aim needs cheaper processes, and no other order or limit would reach it.
Two ways were not tried: running commands that only observe in the test's own JVM, and making a waiting agent cheaper.

## The rule

A full run builds once. Classes go longest first, with large and small clusters mixed. One starts once its threads fit: all together may use 80% of `kernel.pid_max`, 750 threads for each core
and 250 for each GiB of memory. A class that `src/test/costs.txt` lacks counts as a large one. Classes marked `light` there run agents and commands without the optimising compiler.
Fault tests, the checker and new classes run them as shipped.
