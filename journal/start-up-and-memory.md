# Quick commands and a small agent on the JVM

Goals: `status` in 1 s, `get` in 2 s, an idle agent under 150 MB RSS and a busy one under 512 MB. Every time below was taken on a shared
32-core machine, at loads from 12 to 87, so only figures taken side by side compare. Memory figures do not depend on the load.

## Start-up
`status` took 2.2 to 2.6 s. Five kinds of start, run at the same time at load 14, median of five:

| Class cache | `status` |
|---|---|
| None of ours | 2.36 s |
| AOT cache without class linking, from a rehearsal | 1.82 s |
| Dynamic CDS, from a rehearsal | 1.73 s |
| AOT cache with class linking, from a rehearsal | 1.60 s |
| AOT cache with class linking, from a real `status` | 1.33 s |

The real run is best, but needs a cluster at build time and serves one command. We chose the linked cache from `Rehearsal`, which makes
real store calls and only loads the driver's classes. The first guess, that linking would cost more than it saved because it loads every
cached class at each start, was wrong.

A log of class initialisation showed where the rest went: 0.3 s in picocli, 0.2 s building the S3 client (part of it reading
certificates for an `http://` endpoint) and 0.2 s in zstd's foreign-function set-up, one after another. Now picocli gets only the named
command, and `HeadStart` readies the other two on threads. Together that gave 1.05 to 1.2 s at load 26; the parts were not timed apart.

Stopping at the C1 compiler changed nothing with idle cores to spare, but cut processor time from 3.7 to 2.1 s, and `status` on two cores
from 2.2 to 1.4 s. It is on for the short commands only. `status` has not been seen under 1 s, nor timed on a quiet machine.

`bin/cutline` uses the cache only if it is no older than the jar, rather than trust the JVM to notice a changed jar.

## The agent's memory
RSS in MB: 7 s after start, the peak in a 590 MB full backup, and 14 to 25 s after it.

| Flags, all with `-Xmx320m` | Start | Peak | After | Backup |
|---|---|---|---|---|
| Serial, nothing else | 246 | 483 | 483 | 7.0 s |
| Serial, small start, tight free ratios, one forced collection, CDS | 128 | 380 | 183 | 8.9 s |
| The same with C1 only and the AOT cache | 122 | 381 | 160 | 8.6 s |
| G1 with periodic collections | 142 | 380 | 189 | 7.1 s |
| Serial, young generation at most 48 MB, a collection every 10 s | 149 | 434 | 172 | 10.6 s (load 87) |
| Serial, young generation 12 MB, a collection every 10 s | 154 | 453 | 170 | 10.5 s (load 87) |
| **Serial, roomy when busy, `HeapTrimmer` when idle, compact headers** | 157 | 458 | 169 | 5.9 s |

The last three rows are of a later build, whose agent was also catching up on work at the start. With defaults the heap starts at its
limit on a large host and never shrinks. A heap kept tight pays while busy: with a 48 MB young generation, 3.7 s of the backup's 10.6 s
were pauses. G1 needs no code of ours but idles 20 MB higher, and C1 alone would slow the fold. So the heap grows freely, and
`HeapTrimmer` tightens the ratios for one collection when the process has been idle for 5 s.

Agents in a small sandbox idle at 115 MB with no job and at 141 to 148 MB holding a log. After a large backup they miss the goal by about
20 MB. The heap is then 35 MB; most of the rest is the mapped cache (58 MB, of which 33 MB is read-only and shared), compiled code and
the JVM itself.

Later tries, 20 s after a 450 MB backup, one run each, in MB:

| | RSS | Of which private to the process |
|---|---|---|
| As shipped | 169 to 174 | 108 to 113 |
| A cache without class linking | 168 | 105 |
| No cache | 160 | 136 |
| C1 only, and a cache without class linking | 154 | 93 |

None reaches 150, and dropping the cache lowers RSS while it uses more of the host's memory. Turning off the replay of the cache's
profiles, or compiling later, gained nothing. The flags stay. A cache trained for the agent alone is still untried.

## Halving a short command's processor time

The goal was met only for commands that had the optimising compiler. Two shards of two with logins, 60 MB in 185 collections. Core-seconds as a share of release 0.2.1's,
run alternately with it at loads of 50 to 90, medians of three or five:

| | `status` | `restore --dry-run` | Refusing a mistyped `undo` |
|---|---|---|---|
| 0.2.1, in core-seconds | 2.3 to 2.8 | 4.6 to 5.4 | 5.1 to 6.3 |
| Compiling later: thresholds 5 times higher, or 10 where both compilers run | 76% | 85% | 60% |
| And whole commands in the rehearsal | 65% to 71% | 72% to 76% | 53% |
| Compiling later, with a cache from real runs on that cluster | 66% | 71% | 51% |

The JVM caches a lambda only if it has run, and `status` linked 500 at each start. `CommandRehearsal` runs the commands on a generated store, with `StandInServer` for MongoDB.
That is as good as a real cluster, and needs none. The cache grew from 79 to 86 MB, although the driver's untried classes left it; an idle agent's memory was not measured again.

Long commands do not pay for the later compiling: `find` over 1 GB took 17.4 core-seconds against 19.1. The quick compiler alone would bring the mistyped `undo` to 46% by flags,
but an undo's plan may read for minutes.

No gain beyond noise: 4 carrier threads, less inlining, a small young generation (though it saves 35 to 90 MB), no replay of cached profiles.
What is left of `status` is spread thin: the compiler 23%, zstd's foreign-function set-up 11%, building the S3 client 8%, picocli 8%. Half would need compiled code in the cache, which this JDK lacks.
