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
| `LinkTrial` | Stops the pulls while they take more from the builder than they bring, and rests the builder while the reverse holds |
| `BuilderThread` | Lets the member go on without a builder that is stuck on its store |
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
| What if the member's own link is the bound? | The one rule alone | Behind 15 MB/s it took 83 to 86 s, against 65 to 70 alone. Pages are 0.6 of the data and the store's bytes 0.45, and a series that is cut short wastes its read-ahead |
| | Stop pulling when the builder starves | A store that is the bound starves it too, and that is where sharing gains most |
| | **Then try not pulling, and go on so while it is faster** | 68 to 69 s. At first a trial that began in a slow moment went on too long, so it also ends once the builder is fed |
| What if a peer says that it is fast and delivers nothing? | **After three stretches' time and a second with no arrival, all peers count as absent for a while** | No bulletin can make a member wait for long |

**What went wrong.** Small stretches made record ids overflow, which doubled a collection's range of ids. A run that lay within a portion was weighed whole at its first key, and a cut could then fall inside it. With stretches of two runs that misjudged one by half.
Cuts now fall between such runs. With random ids, the run that starts last was also taken for a narrow one, as no other starts within it.

A slow member made its repeat after its peers had ended, as they had balanced only its queue. Its bulletin now counts the repeats that it owes.

## On one machine

`scripts/bench-build DIR SHAPE group`: three cold processes with TLS between them, four threads each, 68 layers 20 ms away, three indexes, and files in memory. Each row is one run.
The machine had a load of 200 to 300 on 32 cores, so **only processor time, bytes and counts are given**. The seconds in the table above are of a limited link, which that load does not slow, and are up to the last stretch.

| Data, heap | Case | core-s a member | From the store, times what it holds | Requests for each GB | Between members, GB |
|---|---|---|---|---|---|
| 7.9 GB, 2 GB | Alone | 105 to 109 | 3 | 268 | |
| | Shared | 67 to 71 | 1.15 | 168 | 9.6 |
| 7.9 GB, 500 MB and two threads | Shared, with a profiler in one | 76 to 79 | 1.12 | 322 | 9.6 |
| 2 GB, 1 GB | Alone | 35 to 37 | 3 | 755 | |
| | Shared | 29 to 30 | 1.14 | 540 | 2.4 |
| | Closed ports | 39 to 40 | 3 | 859 | |
| | Links of 2 MB/s | 45 to 46 | 2.9 | 919 | 0.4 |
| | One frozen half-way | 30, 33 | 1.33 | 538 | 1.8 |
| | One killed half-way | 31, 32 | 1.34 | 574 | 1.8 |
| | One 10 s late | 27 to 32 | 1.67 | 810 | 2.1 |

The rows of 7.9 GB are from before runs were compressed for the way, and before the trial. The closed ports are from before the pause between calls grew.
Between the two sizes a member's processor time grows by 6.8 core-s a GB, against 12.2 alone.

## Whole restores on a machine with no other work

`scripts/bench-restore --members 3 --cores 8 --dir /dev/shm/b` with `--size 2GB` and `--size 14GB`, on an AMD EPYC virtual machine of 32 cores. The two commits took turns, each run had new data, and every member's documents matched.
Each commit generated its own store, and fd5cfcf6 packs a base harder. So the table compares two versions of the product, and does not show the gain of sharing by itself.

| | 58da9248 | fd5cfcf6 |
|---|---|---|
| 2 GB, seconds | 15.7, 10.3, 11.1 | 7.6, 7.9, 8.5 |
| 14 GB, seconds | 27.8, 25.2, 30.2 | 20.3, 18.0, 18.9 |
| Of those, before the build | 2.7, 2.4, 2.6 | 3.0, 2.6, 2.7 |
| Of those, after it | 3.3, 3.0, 3.4 | 2.0, 2.0, 2.2 |
| Slope of each round, MB/s | 990, 800, 630 | 940, 1,190, 1,160 |
| **Slope between the medians, MB/s** | **720** | **1,100** |
| core-s a member, 2 GB | 47.3, 35.2, 35.2 | 24.2, 25.2, 26.5 |
| core-s a member, 14 GB | 164.8, 151.3, 175.1 | 107.3, 101.3, 105.8 |
| GB from the store, for 14 GB | 22.1, 22.1, 22.1 | 6.8, 6.6, 6.7 |
| Requests, for 14 GB | 4,002, 4,023, 4,001 | 2,143, 2,127, 2,173 |
| core-s that the machine waited for its host, in the whole round | 357, 1, 139 | 120, 3, 39 |

The host's other tenants disturbed the first and third rounds, and 58da9248 more. Its slope of 990 comes from a slow run of 2 GB. The second round was quiet for both, and gives a ratio of 1.48, where the medians give 1.53.

### With less processor time

The same commands and kind of machine, after [the changes to compilers, heap and sort](processor-time.md). Again the commits took turns, each run had new data, and every member's documents matched.

| | 58da9248 | 06bbc7c9 |
|---|---|---|
| 2 GB, seconds | 13.3, 14.6, 14.6 | 8.3, 7.9, 8.7 |
| Of those, in the build | 6.7, 7.7, 8.0 | 3.5, 3.5, 3.5 |
| 14 GB, seconds | 33.7, 25.5, 25.4 | 16.2, 16.9, 17.8 |
| Slope of each round, MB/s | 590, 1,100, 1,110 | 1,520, 1,330, 1,320 |
| **Slope between the medians, MB/s** | 1,100 | **1,400** |
| core-s a member, 2 GB | 43, 46, 47 | 25, 24, 25 |
| core-s a member, 14 GB | 188, 155, 147 | 84, 88, 91 |
| core-s that the machine waited for its host, in the whole round | 215, 99, 89 | 7, 3, 144 |

The machine waited for its host in every round of 58da9248. Its runs of 2 GB took a third longer than the quiet ones above, which flatters its slope and our gain at that size. Against fd5cfcf6 above, **2 GB is no faster.**

## On separate machines

The machines of [time-at-size.md](time-at-size.md), whose network is a tunnel on the same cores. These runs are of bc63e6b7 and, with eight cores, of 4598eddc. Neither has the compressed runs or the trial. [Later runs](time-at-size.md#three-shards-that-build-once) have both, and show no gain from them that stands out of the noise.

| | Shared | Each alone |
|---|---|---|
| Three shards of 27.3 GB, two cores and 500 MB a member: the command, in seconds | 216, 183 | 253, with 58da9248 |
| The same: from the store, times what it holds | 1.03, 1.08 | 3 |
| The same: requests for each GB | 230, 290 | |
| The same: core-s of a build | 162 to 221, in the first run | 340 to 350, in earlier runs |
| One shard of 16 GB, eight cores a member, and a store that sends 180 MB/s | 77 | 135 |
| One shard of 12.9 GB, eight cores, and a store on each member's own machine | **39.5** | 32.3 |

The members of a shard ended within 5 s of each other.

## What pulls cost the processor

The first trial began only for a builder that lacked bytes. It now also reads how long the builder's threads have run. A window's *yield* is all that was built and pulled, as a share of what those threads would make if they ran all the time.
Unlike a rate, that does not grow as the JVM warms up. A member that lacks processors also stops serving during its trial, as sending costs as much as receiving.

| When does such a trial begin? | Result |
|---|---|
| After one window of lagging pulls with a yield under 0.86 | **Wrong.** On 48 shards of two cores nearly every member made two trials, for 13 s in the mean, and two of the 144 stayed alone for over a minute. The median build took 206 s against 195, in one run each. A builder alone has far less than that yield there, as the store's bytes pass the same tunnel |
| When costs, apportioned by bytes, predict a win | Computed only. It takes a store's byte to cost as much as a peer's, and so never predicts the case that loses |
| **After three windows in a row in which pulls lag, bring less than the builder, and yield under 0.62.** A trial's own yield then replaces the guess | Only `LinkTrialTest` has run it against costly links |

On those 48 shards the slowest members had the opposite trouble. Their builders took a third of their processors while their pulls fell behind, and [their peers then left](bugs/peers-leave-a-member-that-pulls.md).
A member that lacks four finished stretches now begins no more of its own, for as long as its pulls alone are as fast as both were. Giving the builder's threads a lower priority would need no rule. But it cannot be undone, and would also yield to every other program.

## Where it cannot share

`bench-build` with 2.1 GB, two threads and 1 GB. The closed ports of the last two rows ran at the same time as their builds alone. Each is one run, at a load of 25 to 260.

| Change | Case | core-s a member | Alone |
|---|---|---|---|
| Before | Links of 2 MB/s | 43.0 to 43.8 | 33.0 to 33.7 |
| Batches are copied only for peers that keep up; also with whole runs, below | The same | 39.6 to 41.8 | 32.7 to 33.6 |
| The same | Closed ports | 39.1 to 40.5 | 36.2 to 37.9 |
| No thread looks for stretches until a peer is in reach | Closed ports | **37.3 to 38.0** | 36.4 to 36.6 |

We had blamed TLS, but setting it up takes 0.35 core-s. Idle threads that looked ten times a second took 0.5, and more in the compiler. The second and third reader take 0.5.

## Requests

Earlier figures for each GB are for each GB of documents. For each stored GB they are 2.2 times as many.
These are the three thirds of `14000000-68`, folded with 500 MB and two threads: 14.3 GB of documents, and 6.6 GB in about 590 runs. Each member makes 78 more requests for records and manifests.

| Requests | First third | Second | Last | The group, for each GB of documents |
|---|---|---|---|---|
| Before | 908 | 976 | 1,754 | 271 |
| **A base's runs come whole, and sizes are not rounded to powers of two** | 375 | 386 | 1,230 | **156** |

Four fifths of the layers' bytes lie in the last third, as new documents are the busy ones. There 68 layers each hold a request of about 1 MB.
With a consumer at a builder's pace, the last third's threads waited for 1.0 s of 34, against 1.6 before. Giving the layers three fifths more memory saved another 29% of its requests, but they then waited for 3.0 s, so that was left out.

A burst of about 4,200 requests after a restore matches `Images.estimateStoredBytes`, which on a store of 68 layers made 4,245 for 60 MB. Each of its 64 samples reads a block of every layer.
It runs at most once for each hourly layer, and fewer samples would misjudge mixed data, so it stays.

A whole restore was then counted by kind, with `scripts/bench-restore --size 3GB --members 3 --cores 2` and 500 MB a member. The store answered 1,417 requests with 1,537 MB.

| Requests | The three builds | Grows with |
|---|---|---|
| The layers' blocks and indexes | 408, 182, 153 | The layers' bytes, over the memory that holds one request of each |
| The base's runs | 35, 37, 38 | The base's bytes |
| Manifests | 73 each | The number of layers |
| Chains, the ledger and catalogs | 12, 12, 13 | Nothing |
| The holder, the leader and the command, together | 308, most of them for the same manifests | The number of layers |

No kind is waste that a small change removes. A build reads each manifest once, and a base's run in one request. The rows that do not grow with bytes come to about 560 requests, which is an eighth of a group's 4,500 at size.

## What stands in the way

- **The goal of 170 s was missed,** with [264 s on 48 shards](time-at-size.md#48-shards-after-those-fixes). On two cores members idled for 1 to 4%. The tunnel took 37% of their time, in proportion to the bytes, and the build 52%. Of the build's samples 45% were in snappy and zstd, and 12% in sockets and TLS. The optimising compiler took 13% of its time.
  Each member receives 15.6 GB, where a third of the store and two thirds of the finished files would be 14.6. So little is left to save but by a denser page.
- **The goal of 120 requests a GB was missed,** with 156 for each GB of documents and 335 for each stored GB. One group of 27 GB on separate machines made 338, against 592 before. One request for each run would already be 90 for each stored GB.
  The layers would have to wait on disk to get near that. A build could then not begin until a whole run of each had come, which is 620 MB.
- **It loses by a fifth where the store costs nothing and the links cost processor time.** In the last row each member gave about 2.5 cores to the tunnel, and read 110 to 210 MB/s from its disk to serve peers that lagged. Its build still used 104 to 109 core-s, against 112 to 140.
  That was before the trial counted processor time. It needs 6 s of evidence, so it can do little for a build of 20 s. [Three later runs on other machines](time-at-size.md#eight-cores-again) showed no loss.
- **Behind very slow links a small build loses a fifth.** It still compiles the code that pulls and serves, and starts more readers. A closed port costs 3%.
- **The goal of 1.6 GB/s on three members of eight cores was missed by an eighth,** with 1.40.
  Between the medians a member's processor time grows by 5.3 core-s a GB, and the goal needs 5.0 or less. [What is left is spread thin](processor-time.md#where-it-went).
- **2 GB takes 8.3 s, and the goal is about 6.2.** The build is 3.5 s of that, and 4.8 pass before and after it.
- **Sharing is not always within 5% of building alone.** A trial for want of processors begins only under a yield of 0.62, as a higher threshold [made nearly every member of 48 shards try in vain](#what-pulls-cost-the-processor).
  Where a builder alone would yield 0.9, a loss of up to 45% therefore goes unseen. That is computed from `LinkTrial`, and is why the known issue stays although the latest runs showed no loss.
- **Each member still merges every index.** With 15 indexes, merging once took 11.4 core-s a GB against 13.6 in the prototype, and each member received 0.95 GB for each GB against 0.80.
  So it saves a sixth of the processor time where indexes are many, and adds a fifth to the traffic. On the borrowed machines traffic already takes as much of the processors as the build, so it would gain little there.
  It also needs a second round of stretches, cut by each index's keys. That round can begin only once every stretch is built, so it would keep a group in step with its slowest member.
- **A group's restarts under load can take over 15 s.** One member alone took up to 19 s to stop. It writes what clients have dirtied, and [three ways round that lost](stopping-a-busy-member.md). Only blocking writes before the restarts would remove it.
- **The last member ends at 1.27 times the median, where the goal is 1.15.** Stretches move only within a group, so a group of three slow machines has nobody to help it. A member of another group could build for it, but the slow ones would still have to receive and write all their files.
- **A lost machine costs more than its share.** With one killed after 80 s, its shard's builds ended about 25 s late, and the command took 221 s against 180 and 201. The two that are left also read all their files back, as neither could be replaced.
- **Builds begin after 18 s on 48 shards, where the goal is 5.** See [the start of a large restore](start-at-size.md).
