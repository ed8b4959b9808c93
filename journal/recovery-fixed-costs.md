# What a small restore spends its time on

## Problem

Rewinding 1% of 2 GB took 7.7 s, a third of a load where the goal is a tenth, and rewinding almost nothing took over 4 s. A `get` over a
week of layers took 2.4 s against a goal of 2.

To see where it went, a thread sampled the stack of the command and of each holder every 4 ms. For 20,000 documents of 400 MB, on a
busy shared 32-core machine:

| Seconds | Step |
|---|---|
| 0.4 | The command starts |
| 0.8 | It connects, checks and chooses a route |
| 0.45 | The leader claims the job and checks again |
| 0.6 | Each worker reads the catalogs, at the time restored and now |
| 0.75 | Lookups |
| 0.7 | A wait for the log, the write block, another wait, and the second survey |
| 1.25 | Rewriting |
| 0.45 | A wait for the log, and the proof |
| 0.35 | The switch, unblocking and tidying |
| 0.33 | The JVM exits |

No step was more than a fifth. Outside lookups and rewriting, most of it was store requests made one after another by code that had
not been compiled yet.

## What was changed

Only the first was timed alone. The others are read from timelines before and after, which the sampling itself slows.

| Change | Saves |
|---|---|
| Exit without waiting for threads in native code. Every command that had used a virtual thread sat out the JVM's whole 300 ms; commands that had not, such as `status`, did not | 0.3 s |
| Each restore remembers its small reads. Links, manifests and catalog runs were fetched again for every view and horizon | Requests, more than time on a local store |
| A group's two tails, all groups' catalogs and the routing tables are read side by side | Two of a view's six round trips, and about half of a catalog's |
| The leader checks while it pins, the workers read their catalogs meanwhile, and the preview sizes while it counts | About 0.1 s each |
| A log holder notices a new cut within 10 ms, not at its next 100 ms poll | Up to 0.1 s, for each wait |
| A rewind that has just seen the log keep up does not wait for it again before blocking | 0.1 s |

Whole commands on an idle 8-core virtual machine that ran all 2 shards of 3, their agents and the store. The newer build also has the
leader's outline and some faster staging, which were made at the same time.

| Almost empty cluster | Before | After |
|---|---|---|
| Rewind of 92 documents, by `auto` | 4.9, 4.6, 4.1, 4.0 s | 3.7, 2.9, 3.0, 2.9 s |
| Load | 3.6, 3.5, 3.9 s | 3.8, 3.5, 3.3 s |

So the load gained nothing that three runs can show, though it shares the exit and the check. In its timeline creating and renaming three
sharded collections is 0.9 s.

## What lost, or was not built

**Rehearsing real commands for the start-up cache** (`experiments/rehearsed-commands`). I expected linking lambdas to be much of a cold
start. Running five commands on a sample store cut the classes that a `get` generates or loads from outside the cache from 1,257 to 837,
and made the cache 7 MB larger. On the shared machine, at a load of 60, `list` and a small `get` took 6 to 10% more processor time over 15
runs, and a week's `get` and `history` 5 to 8% less over 7. A cache recorded from a real `restore --dry-run` made that command 0.13 s
faster, but recording needs a cluster.

**Letting the leader choose the route.** With `--yes` the command could hand over without opening the store, for about 0.5 s. Every
refusal would then take the lock and need live agents, `--no-wait` would not hear of it, and the request would need a method that older
agents cannot read. Not built.

**Polling more often between steps.** About ten hand-overs each wait for a 15 ms poll, or a twentieth of the time already waited. A
shorter one costs the config group 48 times over on a large cluster. Not tried.

**Surveying once, under the block.** It would save the second survey's 0.3 s and block writes during the lookups, which grow with the
data. Not built.

## get and history

A `get` was a chain of about 30 round trips. It now reads the routing tables side by side, and each owner's manifests beside its catalog.
With more layers than one merge can hold, it first asks all their key filters, so that the few runs that pass need one pass and no local
file. `history` opened one shard's layers after another's. The requests are as many as before, and so is the processor time.
On the 8-core machine, p95 over the four stores of `GetBenchmark` went from between 2.0 and 2.3 s to between 1.5 and 1.8 s, and `history`
from between 2.6 and 2.8 s to between 1.8 and 2.3 s. The exit is 0.3 s of that. The older build was faster there than on the machine that
gave 2.4 s, where the newer one has not been timed.

Keeping a layer's only run in the layer's own record would halve the requests. It changes the stored format and makes every link larger,
so it is still not built.

## export and verify

Both folded a collection on one thread, and the live comparison took one range at a time. They now fold pieces side by side. An export
gives up `_id` order for it. Keeping the order means holding pieces in memory, so they must be small, and each piece opens every layer.

At 2 GB on the 8-core machine, `export` went from 7.6 to 3.9 s, `verify --store-only` from 6.8 to 4.7 s and `verify` from 24.7 to 10.3 s.
`status` and `list` stayed at 0.7 s: they are the JVM's start, picocli and building the S3 client.
