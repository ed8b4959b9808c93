# What the operator sees, and what it costs

All figures are from a 32-core machine that others were using, at load averages of 40 to 90. Treat the times as rough.

## Metrics: each agent reports only its own group

The alert that matters is "the newest restorable time is old". That is a fact about the whole cluster, and 48 shards have 147 agents.

| Option | Cost of one round of scrapes at 48 shards | While the config group is down |
|---|---|---|
| Every agent serves the whole status | 147 × (7 control reads + about 200 store requests), by arithmetic | Blind |
| Only the config group's log holder serves it | 1 × the same, but the series move at each takeover | Blind |
| Each agent serves its own group; Prometheus takes the worst | 147 × about 6 store requests, and no control reads | Works |

Only the third was built. On 9 agents, the config primary did 9.7 operations a second on the control table when idle and 8.8 with every
agent scraped each 2.5 s, which is no change. A scrape took 70 ms. The price is that a shard with no agent reports nothing, so the
rules also alert on `up`. The status page does read everything, but only while a tab is visible, and at most every 2 s for each agent.

The first run of the rules' test passed its "healthy cluster" case while evaluating nothing: promtool 2.42 needs an explicit `interval`.
Only the case that expects every alert to fire showed it.

The page is served by the JDK's own HTTP server. Jetty is already a dependency, but an idle agent has almost no memory to spare. That
was a judgement; Jetty's share was not measured.

## Waiting: poll at a hundredth of the time so far

A quick backup takes under a second, so a fixed one-second poll would double it, and a fixed 20 ms poll would send a two-hour restore
360,000 reads. Tailing the doorbell would add a second path that still needs a poll under it. The waiter pauses for 1% of the time it
has waited, between 20 and 500 ms. It takes a backup's outcome from the store only when the config group does not answer, because the
outcome is written before the lock is freed, and a script's next command would be refused.

## Times: refuse, and show only what can be pasted

`14:03:07.5Z` could be rounded up, which restores writes that the operator meant to leave out, or down, which loses some. It is refused.
For the same reason `status` prints the last *whole* second of the window: the window usually ends part-way through a second, and that
second, typed back, would be refused. The page got this wrong at first, and its screenshot beside the terminal's test showed it.

## Idle memory: collectors that were tried

After a 600 MB backup, agents sat at 187 to 491 MB RSS against a goal of 150. The heap began at its 320 MB limit and never shrank.
Six agents, two full backups, RSS in MB a few seconds later:

| JVM | Agents that did not copy the shard | The one that did | CPU of all six |
|---|---|---|---|
| Serial, as it was, two malloc arenas | 180 to 240 | 437 | 62 s |
| G1, small start, periodic collection | 123 to 140 | 186 | 71 s |
| Serial, small start, free ratios lowered around an idle collection | 122 to 151 | 169 | 65 s |
| Much the same, without the start-up cache | 111 to 146 | 174 | 78 s |

The guess that the start-up cache (56 MB resident) was the trouble was wrong: without it, metaspace and symbols take nearly as much.
The third row is a draft of the design that `HeapTrimmer` has. With that class in place, two minutes after a 20 MB backup, seven of
nine agents were at 129 to 144 MB and two at 163 and 165, so the goal is still missed by some.
