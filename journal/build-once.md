# Building each stretch once

**Problem.** On [48 shards of 27 GB](time-at-size.md) the members were busy for 98% of a build, and all three of a group did the same work. The store sent everything three times.
Two earlier designs kept a group in step with its worst member. [The shared download](shared-download.md) made 48 shards slower. A prototype that pushed each stretch to both peers took 0.43 of the processor time, but lost on eight cores, where links were the bound, and made seven times the requests.

## The design

| Part | Job |
|---|---|
| `Offers` | For each stretch that the member's files hold, where its parts lie. An offer grows while its stretch is built |
| `RecentBatches` | Copies of the newest batches, until each peer has taken them. So a peer that keeps up costs no read of the disk |
| `Bulletin` | What a member needs, offers, is building and means to build, and its rate. It is sent at each change, and four times a second |
| `Pulls` | A few threads for each peer, which take its offers in the plan's order |
| `Outlook` | When each missing stretch would arrive by pulling alone, and so what to build |
| `SharedBatch` | Builds that, until nothing is missing. With no peer in reach every stretch would arrive never, so it builds all |
| `Audit` | [The repeats](checking-one-build.md) |

A member first builds its own third. After that there is one rule. It finds the stretch that would arrive last, and takes stretches from there backwards for as long as building all that it has taken is sooner, by a margin of a quarter.
It builds them forwards, with one reader. A dead peer, a slow builder and a slow link differ only in the arrival times that they give.

## Options

| Question | Option | Verdict |
|---|---|---|
| How does a stretch travel? | Pushed as it is built | The prototype. Sends block, so the slowest disk or link sets everyone's pace |
| | Held in memory until peers have it | A stretch is 150 MB, and the default heap can be 500 |
| | Written to a file of offers | Writes a third of the files again, on disks that are the next bound |
| | **Read from the member's own table and spill files, with the newest in memory** | Costs no write. A finished batch's spill files stay while a peer lacks its stretches and 4 GB are free |
| Who has a stretch? | Claims, with a tie-break | Needs an order among claims, and a rule for those of the dead |
| | **Whoever begins it first. Queues are only hints** | Two members may build one stretch. The first result to arrive counts, and the other builder stops at its next piece |
| How much is taken from a slow member? | One stretch at a time, from its far end | Each needs a request for every layer: 600 to 1,100 for each GB in the prototype |
| | **As many neighbours as even out the two ends** | One more reader for each time that it happens |
| May a pulled stretch be offered? | **Yes** | It needs no more code. A late member then has two sources, and a lost builder's work survives if one peer got it |
| How large is a stretch? | Always 256 MB | 2 GB is eight, so one member builds three and repeats a fourth: half of all |
| | **A 48th of the build, from 32 to 256 MB** | See below for what that broke |
| What if a peer says that it is fast and delivers nothing? | **After three stretches' time and a second with no arrival, all peers count as absent for a while** | No bulletin can make a member wait for long |

**What went wrong.** Small stretches made record ids overflow, which doubled a collection's range of ids. A run that lay within a portion was weighed whole at its first key, and a cut could then fall inside it. With stretches of two runs that misjudged one by half.
Cuts now fall between such runs. With random ids, the run that starts last was also taken for a narrow one, as no other starts within it.
