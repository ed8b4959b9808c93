# Where the time goes at size

The design is for 48 shards of 750 GB. A borrowed machine has 32 GB of disk, so the largest run is **48 shards of 27 GB: 1.31 TB and 1.33 billion documents, or 3.6% of that**.
A model that wrote none of the code made it, at commit 58da9248 with MongoDB 8.0.23. Each figure is from one run.

## The first table

Each shard's store held a base and 68 layers of 1 KB documents with three indexes, on a machine of its own. The 144 members had two cores and 8 GB each, and no clients, logins or TLS.
Their processors differed by a factor of two, and their disks wrote 0.9 to 4.7 GB/s. The network was a tunnel that ran on the same cores: 165 MB/s each way cost a member 1.5 cores.

With default settings there was no result. Agents with their default 500 MB ran out of memory, and so did the command. With one member down, the plan chose a load of 27 minutes over files in 6.5.
So these runs had `CUTLINE_MEMORY=2GB` and `--method files`.

| Seconds | Restore | Restore with the shared download | Full backup |
|---|---|---|---|
| The command | **297** | **384** | **307** |
| The limit | **85** | 85 | 50, or 172 with one worker a shard |
| Build begins: half, 90%, last | 23, 32, 40 | 21, 29, 38 | |
| Files built, or shard copied | 239, 282, after the end | 286, 338, after the end | 235, 268, 302 |
| A shard's majority is verified | 239, 262, 280 | 285, 315, 360 | |
| From then to the end | 17 | 24 | 5 |
| Members left behind | 18 | 9 | |
| GB that the store sent, of 676 stored | 2,264 | 992 | |

**How the limit was counted.** Every stored byte is fetched once, and is unpacked and packed once, which costs 3.8 core-s a GB. A member must still receive 14.1 GB, and that takes 85 s at 165 MB/s.
Its two cores need 86 s for that traffic and a third of the codecs, and a store's link needs 56 s. A backup is bound by the store's link, or by its one worker's 12.6 core-s a GB.

| Members' time up to the 90%, by the hosts' counters | Restore | Shared download | Backup: holders, others |
|---|---|---|---|
| Computing in the build, or in the copying agent | 45% | 42% | 44%, 3% |
| Other computing in the agent and `mongod` | 8% | 7% | 28%, 2% |
| Sending and receiving, with the kernel's disk work | 22% | 19% | 17%, 3% |
| Taken by the host, largely for the tunnel | 8% | 9% | 7%, 5% |
| Waiting for the disk | 1% | 1% | 0 |
| Idle before the build, or waiting for a peer or the last shard | 18% | 22% | 4%, 87% |

Single requests were not timed.

| Why the last were last | |
|---|---|
| Restore | More work. Of the last 14 members, 13 held their shard's lease. Their samples cost 52 core-s where another agent used 13, and 1.7 GB more from the store |
| Shared download | A slow machine, which lost 21% to its host, and two peers that waited for it for over a quarter of their builds. A killed primary and a disk of 40 MiB/s in that run were not the last |
| Backup | Slow machines, which lost 14% to their hosts |

After the shared run, all 144 members matched the generator in documents and in each index's count. The other restore was compared with the generator on three shards.

## What follows from it

The machines were busy: a member idled for 2% of its build, which cost 9.3 core-s a GB. The config primary used 0.7 cores, so coordination is no bound. Each member needs less to do.

1. Three members do the same build. It should be done once, without anybody waiting for the slowest, which is what made the shared download lose.
2. The holder's samples delay every build, and make its own member the last.
3. A member wrote 17.4 GB and read 33, for 15.6 GB of files. One reading is enough.

A full backup stays as it is. It uses one member of three on purpose, and nobody waits for it.

## Three shards with default settings

**The question, written before any machine was borrowed.** The samples now share one memory budget, and a missing member should cost only its own shard. Do three shards of 27 GB restore with no option but `--from`,
`--time` and `--yes`, also with a member down? Do `explain` and the forecast agree with the hosts' counters and the clock? One machine cannot say: nine builds would share its cores, and their files exceed its disk.
Three shards took 96% of the time of 48, so 13 machines are enough.

The machines were as above, with 24 GB of free disk. They ran these four restores in this order, once each, and each into an empty cluster.

| Seconds from the command | A: b8c169dd, defaults | B: 58da9248, 2 GB and `--method files` | C: e1d4343b, five agents with 2 GB | D: e1d4343b, defaults, a machine down |
|---|---|---|---|---|
| The command | **287** | 260 | 272 | **272** |
| The limit, by `explain`'s probes | 104 | | 79 | 47 |
| The forecast | 210 | | 350, after a dry run | 210 |
| Build begins: half, last | 6, 7 | 16, 19 | 5, 6 | 7, 7 |
| Files built: half, last before the end | 252, 282 | 223, 254 | 231, 266 | 246, 255 |
| Members left behind | 1 | 0 | 2 | The one that was down |
| core-s of a build: least, median, most | 342, 358, 397 | 279, 308, 335 | 311, 339, 379 | 337, 348, 363 |
| MiB/s read from the disk during a build | 63 | 73 | 4 | 4, and 62 beside the lost member |

| Members' time, by the hosts' counters | A | B | C | D, with the idle machine |
|---|---|---|---|---|
| Computing in the build | 64% | 60% | 62% | 57% |
| Other computing in the agent and `mongod` | 6% | 7% | 6% | 5% |
| Sending and receiving, with the kernel's disk work | 13% | 14% | 12% | 11% |
| Taken by the host | 6% | 6% | 7% | 6% |
| Waiting for the disk | 1% | 1% | 1% | 1% |
| Idle, mostly for the last shard | 10% | 12% | 12% | 19% |
| `explain`'s `computing`, which is the first four rows of running members | 91% | | 88% | 92% |

After A and D every member matched the generator, in its documents and in each index's count. The member that was down took 284 s from its return. B and C were checked only by the product.
The last members were the slower machines: in A they lost 7 to 10% to their hosts, where the others lost 5 or 6, and in C one lost 18%.

**The answers.** Defaults work, also with a member down. `explain` is within two points of the counters, and the forecasts are 27% and 23% short, and 29% long.

**What was missed.**

- Builds begin after 5 to 7 s, and the aim was 5. The command takes 2.2 to 3 s to place its order, and the leader's checks and the definitions take 3 to 4 more.
- The restore is no faster, and is still 3.2 to 3.4 times the first table's limit of 85 s. That was to be expected, as three members still do the same build.
- **A build cost more.** In C the members with 2 GB used 311 to 345 core-s and those with 500 MB used 330 to 379, against B's 279 to 335. So about 6% goes with the smaller heap, and about 5% with the new code or the hour. One run each cannot tell those apart, and [the stretches alone](stretches.md#what-it-costs) showed no loss.
- The probed limit varied twofold on the same machines, as a few seconds gave the way to the store as 129, 171 and 285 MB/s.
- `explain` gives a member that is down the cause `computing`, though its text says that it was down.

## Three shards that build once

**The question, written before any machine was borrowed.** Members now build a third each and pull the rest. Over loopback a link costs next to nothing, and a prototype that won there lost on separate machines of eight cores.
Is the product faster than 58da9248 on two cores and on eight, over real links? Does it ever lose more than 5% to building alone, with slow links, a closed port, or a peer that is slow, frozen or dead? Three shards answer the first, and one shard the second.

The machines were as above. The store was generated with today's packing, so 27.3 GB take 12.2, and both versions read it. It had no TLS, and the members had TLS between them.
The new version ran with no option but `--from`, `--time` and `--yes`, and a port for sharing that those machines allow. 58da9248 needed `CUTLINE_MEMORY=2GB` and `--method files`. They ran in turn, on two sets of members.

| Seconds from the command | bc63e6b7, first set | fd5cfcf6, second set | 58da9248 |
|---|---|---|---|
| The command | 216, 183 | **180, 201** | 253 on the first set; 266, 252 on the second |
| Against the first table's limit of 85 s | 2.5, 2.2 | **2.1, 2.4** | 3.0, 3.1, 3.0 |
| Members left behind | 0, 0 | 0, 0 | At least one in each |

| The two runs of fd5cfcf6, in seconds from the order | Half | Last of nine |
|---|---|---|
| Build begins | 4.8, 5.2 | 5.4, 5.7 |
| Files built | 165, 181 | 174, 191 |
| End | | 177, 194 |

The command takes 3 to 6 s more, to place the order and to see the end. In the first of these runs a request to the store took 13 to 34 ms in each member's median, and the slowest 1% took over 130 to 570 ms.

| Members' time, by the hosts' counters | fd5cfcf6, 180 s | 58da9248, 253 s |
|---|---|---|
| Computing in the build | 50% | 55% |
| Other computing in the agent and `mongod` | 7% | 6% |
| Sending and receiving, with the kernel's disk work | 21% | 13% |
| Taken by the host, which grows with the tunnel's traffic | 13% | 6% |
| Waiting for the disk | 1% | 1% |
| Idle, mostly for the last shard | 8% | 19% |
| core-s of a build | 166 to 193 | 230 to 339 |
| A group's download, times what is stored | 1.09 to 1.10 | About 3 |
| A group's requests for each GB | 265 to 310 | |

The last shard's machines were slower: its builds used 178 to 193 core-s for the same work, and the first shard's 166 to 173.
After the runs of 216 and 180 s, all nine members matched the generator.

**A lost machine.** One member, its agent and its build were killed 80 s into the build. The command took 221 s. That shard's builds ended about 25 s after the others', and its two members then read all their files back, as neither could be replaced. Both matched the generator.

**Eight cores.** One shard of 12.9 GB, with a copy of the store on each member's own machine, which is the hardest case for sharing. The hosts took up to 42% of a machine in single runs, so these are rough.

| Case | Commit | The command, s | Each build, s |
|---|---|---|---|
| Sharing off | 4598eddc, ae5aa7ea | 32.3, 31.6 | 16, 23, 20; 15, 20, 24 |
| Shared | 4598eddc, ae5aa7ea | 39.5, 47.8 | 19, 25, 26; 22, 41, 27 |
| Links of 100 Mbit/s | ae5aa7ea | 40.4 | 19, 28, 23 |
| One build frozen after 8 s | ae5aa7ea | 39.1 | 19, 20 |

With the store on another machine, which sent 180 MB/s in all, 16 GB took 77 s shared and 135 s with sharing off.

**The answers.** On two cores sharing is 1.2 to 1.5 times as fast as the release, ends all members together, and fetches a third. Where the store is the bound it is 1.75 times as fast. **Where the store costs nothing it loses a fifth to a half,** against an aim of 5%.

**What was missed.**

- The aim of 170 s, by 6% and 18%. The members were busy, and a third of their time went to moving bytes. [What bounds that](build-once.md#what-stands-in-the-way).
- The aim of 120 requests for each GB, by a factor of 2.2 to 2.6.
- The forecast for the run of 180 s was 110, which is 39% short. It leaves out what traffic costs the processor. So does the probed limit, which was 48 s.
- Not run on these machines: a closed port, a slow peer, TLS to the store, and 48 shards.

## 48 shards that build once

**The question, written before any machine was borrowed.** The shared download won on three shards and lost on 48, where some group always has a bad member. Does building once hold on 48 shards of 27 GB, with default settings?
Does the last member end within 1.15 times the median, with none left behind? What do 147 agents, their records and their bulletins cost the config group, and does anything grow with the number of shards? Only 48 shards can say.

### The first two runs

The machines were of the same kind as above, and so was the store: 1.31 TB that take 586 GB. The command ran on two cores. Each run had no option but `--from`, `--time` and `--yes`, and a port for sharing. Each was made once.

| Seconds from the command | de612f54 | 1d252d5a, with trials of not pulling |
|---|---|---|
| The command | **315** | **294** |
| Against the first table's limit of 85 s | 3.7 | 3.5 |
| The order is placed | 17 | 10 |
| Build begins: half, 90%, last | 26, 27, 28 | 20, 24, 29 |
| Files built: half, 90%, last of those awaited | 212, 240, 304 | 216, 255, 284 |
| From the last group to the end | 10 | 10 |
| Members left behind | 1 | 1 |
| GB that the store sent, and requests for each | 649, 592 | 775, 577, with the base's first reads |
| The forecast, from the order | 307 for 298 | 166 and then 478, for 284 |

| Members' time up to the 90%, by the hosts' counters | de612f54 | 1d252d5a |
|---|---|---|
| Computing in the build | 38% | 37% |
| Other computing in the agent and `mongod` | 8% | 9% |
| Sending and receiving, with the kernel's disk work | 24% | 23% |
| Taken by the host | 12% | 13% |
| Waiting for the disk | 1% | 1% |
| Idle before the build, or for the last shards | 17% | 17% |

After the first run, 143 members matched the generator. The one that was left behind had not ended when its agent was stopped for that check.

**Why the last were last.** They were slower machines, and none was idle. While they built, shards 0 to 2 wrote 97 MB/s on each member and the last shard 62, with the same shares of processor time.
Two of the three slowest lost a quarter to a third to their hosts. A slow member did hand most of its stretches to its peers: in the second run the last built 22 of 121. What it cannot hand over is receiving 15.6 GB through the tunnel, and merging its indexes.

**What only 48 shards showed.**

1. The median member ends a tenth sooner than in the first table, but the restore does not, because some group has three slow machines. Three shards had hidden that.
2. Finished peers stopped serving a slow member, which then built alone for three more minutes.
3. The start grows with the number of shards: 28 s, against 9 for three.
4. A holder's agent used 8 to 12% of its machine throughout, where the others used 3 or 4.
5. One member of each group made 4,600 requests, and the others 2,000.
6. Builds fetched at a fifth of their rate for the first 20 s.
7. In the second run every member tried twice not to pull, for 13 s in all, and it never paid.

## One lost shard

**The question, written before any machine was borrowed.** `rebuild --shard` has run on 2 GB. Does a shard of 27 GB come back on separate machines with default memory, within 1.2 times its restore by files, while another shard takes writes?
Two shards answer that.

The machines were as above, at aa2e09bf, with default settings. The shards held 27.3 and 6.8 GB. After a restore by files and a full backup, the larger one's three members lost their disks. Each figure is from one run.

| | Restore by files | Rebuild |
|---|---|---|
| The command, seconds | 173 | **157** |
| Builds begin and end, from the order | 4.6, 167 | 5.3, 150 |
| `explain`'s limit | 57 | 56 |

The rebuild read a full backup with no layers, where the restore read 68, so it had a little less to do. All three members then matched the generator.
Four clients made 36,755 majority writes to the other shard meanwhile. None failed or was lost, and the slowest took 463 ms. The restorable window had a gap of 37 s, from the loss until the rebuild began.

## 48 shards after those fixes

**The question, written before any machine was borrowed.** Do the fixes for what 48 shards showed hold there? And how does 58da9248 fare on the very same machines, as a cluster's slowest machines decide its time?

A second set of such machines ran each version once, 58da9248 first, on the same store. That version needed `CUTLINE_MEMORY=2GB` and `--method files`. The new one had default settings, and a port for sharing.

| Seconds from the command | 58da9248 | 2065d6dd |
|---|---|---|
| The command | **356** | **264** |
| The limit: by the first table's count, and by `explain`'s probes | 85 | 85, 90 |
| Against 85 s | 4.2 | **3.1** |
| The order is placed | 1.5 | 4.7 |
| Build begins: half, 90%, last | 25, 31, 44 | 18, 19, 22 |
| Files ready: half, 90%, last | 244, after the end, after the end | 199, 220, 252 |
| From the last awaited member to the end | 12 | 12 |
| Members left behind | 22 | **0** |
| GB that the store sent, of 586 stored | 1,820 | 640 |
| Requests for each of those GB | 230 | 337 |
| core-s of a build: least, median, most | 181, 267, 417 | 132, 164, 216 |
| The forecast, from the order | About 310, for 353 | 266, for 259 |

| Members' time, by the hosts' counters | 58da9248, first 306 s | 2065d6dd, up to the 90% |
|---|---|---|
| Computing in the build | 43% | 37% |
| Other computing in the agent and `mongod` | 8% | 9% |
| Sending and receiving, with the kernel's disk work | 18% | 28% |
| Taken by the host | 7% | 12% |
| Waiting for the disk | 1% | 1% |
| Idle before the build, or for the last shards | 23% | 14% |

The counters and requests are of 143 members. Single requests were timed only in the first of the four runs, with 26 ms in the median member's median, and 330 ms for its slowest 1%.
After the run of 2065d6dd, all 144 members matched the generator. The run of 58da9248 was checked only by the product.

**Why the last were last.** The three members of the last shard wrote 75 MB/s each where shard 0's wrote 101, and idled for 2% or less. They lost no more to their hosts, so their machines were slower.
The last member ended at 1.27 times the median, where the aim is 1.15. The config primary used about 1.2 of its two cores, so coordination is no bound.

**The answers.** The restore is 1.35 times as fast as 58da9248, fetches a third, and leaves nobody behind. Twelve members made a trial of not pulling, where all had. The forecast was within 3%.

**The aim of 170 s was missed by 55%.** This is what stands in the way:

| Seconds | What | The measurement |
|---|---|---|
| 18 | The start | The leader's first check makes 410 requests from a cold JVM on two cores. The aim is 5 s |
| 181 | The median build | Members idle for 1% of it. The tunnel takes 45% of their processors, in proportion to the 15 GB that each receives, and the build as much |
| 53 | The slowest group | All its machines are slower, and only its own members build for it |
| 12 | The switch | Checking, blocking and switching on 48 shards |

Even with no start, tail or switch, the median build would miss the aim on these machines. Denser pages would shorten it, as would a network that costs the processor nothing.

**Not run.** A run with a lost machine was prepared, but one new replica set could not see its majority while the cluster was being joined, and the machines were given back. Three shards [have had that fault](#three-shards-that-build-once).

## Eight cores again

This repeats [the hardest case for sharing](#three-shards-that-build-once) at 85a01ebb: one shard of 12.9 GB, a machine of eight cores for each member, and a copy of the store in each one's memory. The cases took turns, each into an empty cluster. Only the product checked the results.

| Case | The command, s | The last build ends, s from the order |
|---|---|---|
| Sharing off | 38.7, 37.0, 37.4 | 33.0, 31.4, 31.5 |
| Shared | 38.8, 34.5, 33.3 | 31.9, 28.7, 27.3 |
| The port closed, by a rule that refuses at once | 36.7, 34.7 | 31.6, 29.4 |
| One build frozen 12 s after the command | 47.0 | 28.1, for the other two |

Sharing no longer loses here, and a closed port costs nothing that shows. But these machines built alone more slowly than the earlier ones, which took 32 s, so some of the change may be theirs.
With a frozen member the builds took no longer, and the restore then waited for it before it went on. That case was not run with sharing off. Slow links and a port that drops packets were not run.

## The last table

**The question, written before any machine was borrowed.** The comparison on 48 shards rests on one run of each version, and no machine has been lost there.
Does the gain hold over three runs of each in turn, with the code that is to be released? What does a machine that is destroyed during the build cost? The slowest of 48 groups sets the time, so fewer shards cannot say.

A third set of such machines ran 36c8f0ac and 58da9248 in turn, on one store of 586 GB, and then 36c8f0ac once more with a fault. The size is still 48 shards of 27 GB, as the machines hold no more.
58da9248 needed `CUTLINE_MEMORY=2GB` and `--method files`. 36c8f0ac had default settings, and a port for sharing.

| Seconds | 36c8f0ac | 58da9248 | 36c8f0ac, a machine destroyed after 97 s |
|---|---|---|---|
| The command | **267, 248, 246** | **401, 343, 321** | **276** |
| The limit, by `explain`'s probes; the first table counted 85 | 84, 85, 86 | | 96 |
| Against 85 s | 3.1, 2.9, 2.9 | 4.7, 4.0, 3.8 | 3.3 |
| The order is placed | 6, 6, 4 | | 5 |
| From the order, builds begin: half | 19, 18, 16 | | 19 |
| The same: 90%, last | 20, 20, 17; 23, 20, 20 | | 21; 22 |
| From the order, files are built: half | 184, 189, 192 | | 192 |
| The same: 90% | 211, 215, 216 | | 214 |
| The same: the last that was awaited | 247, 229, 231 | | 260 |
| From that to the end | 15, 16, 12 | | 13 |
| Members left behind | 1, 0, 0 | 28, 26, 25 | The lost one |
| The first forecast, from the command | 267, 261, 259 | | 263, before the fault |
| GB that the stores sent by the end | 651, 647, 647 | 1,839, 1,837, 1,838 | 646 |
| Requests for each GB fetched | 341, 339, 344 | 228, 228, 228 | 341 |
| A request, ms: the median member's median | 42, 36, 42 | 55, 61, 55 | 39 |
| Its slowest 1% | 650, 630, 630 | 660, 700, 620 | 640 |

The requests of 36c8f0ac include up to 40 s after the end, in which the agents fetched 133 to 173 GB for their new bases.
After its second run all 144 members matched the generator, and after the fault all 143. The other runs were checked only by the product.

| Members' time in the third runs, by the hosts' counters | 36c8f0ac, up to the 90% | 58da9248, all of it |
|---|---|---|
| Computing in the build | 37% | 42% |
| Other computing in the agent and `mongod` | 9% | 8% |
| Sending and receiving, with the kernel's disk work | 27% | 17% |
| Taken by the host | 11% | 6% |
| Waiting for the disk | 1% | 1% |
| Idle before the build, or for the last shards | 16% | 26% |
| core-s of a build, the mean | 162 | 273 |

**Why the last were last.** They were slower machines. In the third run, the members of the last two shards were idle for 7 to 10%, which is the wait before the builds, where shard 0's were idle for 15 to 18%.
The last awaited member ended at 1.34, 1.21 and 1.20 times the median. In the run with the fault, the last were two members of another shard, which computed for 233 and 244 s against the others' 174. So the loss did not set the time.

**The answers.** The gain holds: the medians are 248 and 343 s, which is 1.38 times as fast, and the worst new run beats the best old one. The fastest old run was the last, so some of the spread is the machines'.

**The aim of 170 s was missed by 46%.** The third run's 246 s are 20 before the median build begins, 176 of that build, 39 for the slowest group and 12 for the switch, each rounded.
The median build alone exceeds the aim. Its machines are busy, and the tunnel and the host take as much of them as the build does. Cutting the leader's first check from 410 requests to 308 did not show in the start.
