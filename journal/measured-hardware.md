# A forecast and a limit from measured hardware

**Problem.** The forecast knew a member's number of cores and nothing else. For three shards of 27 GB on two-core machines its constants give about 175 s, and the restore took 286. On a default cloud volume of 125 MB/s, 750 GB computes to two hours where the plan would say nine minutes, and `doctor` passed it.

## When to measure

| Option | Outcome |
|---|---|
| When an agent starts | Rejected. The store of a `--from` is not known yet, a rolling restart would load every disk, and the tests start thousands of agents |
| When an agent starts on a quiet machine | Rejected: whether there are figures would be luck |
| As a restore's first step | Rejected: 7 s before any build |
| From the builds' own rates | Rejected: they show the slowest resource, and only lower bounds of the others, so they give no limit |
| When asked, by whoever needs the figures | Chosen. `job/Measuring` has the rules, and a row for each agent keeps the answer |

A restore with `--yes` asks for the disk and the processor, which idle while it is checked, and does not wait. It leaves the store alone, as the checks are reading it. So its forecast lacks the store unless a plan or `doctor` came first, and `explain` has that measured afterwards.

Measurements have no say on a shard with under 100 MB to fill. Fixed costs set the time there, and the route should not turn on how busy a machine once was.

## What is measured

**Processor.** The two codecs are native, so they need no warming. Each thread counts its own processor time, with all cores at work. On the build machine, an AMD EPYC with 32 virtual cores at a load of 36 to 45, twelve runs on 1 to 32 threads gave 340 to 441 MB/s a core.
Speed 1 is 395, the mean of the two runs on all 32. The limit's 3.8 core-s a GB is the codecs' cost on generated documents, and is scaled by the speed.

**Disk.** Writes alone give the limit. Writes that are read back give the forecast, as some volumes count both against one cap and others do not. Only the second half of each pass counts, to get past a burst.

**Store.** One rate was not enough. Three members that get 83 MB/s each may have slow links, or share one store of 250. The limit differs by up to a factor of three, so one member of each group goes on alone.
A first guess was that 1.5 s would warm the client up. With an agent's compiler settings on four cores, three probes in a row found 313, 1,567 and 2,499 MB/s over loopback, and 109, 1,118 and 832 with TLS.
So a process's first figure is thrown away if it used half a core, and the whole cluster reads again. A longer warming for those that need it would leave them reading alone.
The probe also notes how busy the download keeps the rest of the machine. Through the tunnels of the two-core machines, 165 MB/s cost 1.5 cores, and the old forecast had no term for that.

The shard's time is that of the last member that a majority needs, and a member's is the largest of the three.

## What traffic costs

Once members built together, three shards on two-core machines were forecast at 110 s and took 180. The builds cost the 166 to 193 core-s that the model gave them, and a third of each machine went to a tunnel.
The forecast had a term for that, but took it from the store's probe, which a restore with `--yes` leaves out. The limit had no such term, so it followed a rate that three probes gave as 129, 171 and 285 MB/s.

| Option | Outcome |
|---|---|
| A constant for each byte | Rejected: it is near zero on an ordinary network card |
| The host's counters during the restore | Rejected: they come too late for a forecast, and include `mongod` |
| The counters during the probe of the peers, which now comes first | Chosen. It needs no store, and ends before the builds want the port |

Members used to call their peers one after another, as each came from its disk. They now wait for each other's ports, so each sends while it receives, as in a build.
The store's readers used to begin when each had opened the store, so one that should have read alone could meet a late peer. They now time the same moment on the database's clock, and a link is judged by its best second.

With the 1.5 cores for 165 MB/s each way that those machines' counters showed, the limit computes to 63 s for 12.2 GB stored, whatever the store's probe sees above 195 MB/s.

**On 48 shards** the limit was then 96 s, where one slow probe of the store had made it 187. No group now counts as reading the store more slowly than the median member.
The 144 members' cost for a byte was 2.2 ns of the machine in the median, and 1.4 to 3.7 between the tenths at either end. The counters of a whole build give about 2.4.

But the forecast was 478 s for 284. It took the shard that measured slowest, and multiplied that by 1.54 for the last of 48, which stands for the same differences between machines.
From that run's probes the slowest shard's filling computes to 289 s and the median's to 177, and they took 273 and 210. The two go together at 0.74, so the probes do tell the slow shards.
The allowance is now added to the median shard, and the slowest counts as it was measured. That computes to about 320 s.

## Learning beside measuring

Each restore still [corrects the model](forecast.md), with two changes.

- A route that had never run went by the others. After rewinds, the same restore by files was forecast at 15 s, then at 1 s and 2 s, and took 50. For another, `auto` chose a rewind of 35 s over files of 17. A route now learns only from itself.
- A restore that was forecast before the disk was measured has already put that disk into its factor. So only restores that were forecast with the same kinds of measurement count.

## Results

`restore --from --method files` of one shard of three, on one machine whose load was 60 to 125, one run each. The slow store is a proxy that passes 20 MB/s in all. Each restore's forecast is its plan's, and the model knows nothing of that load.

| Data | The store | Found for each member; alone | Forecast, s | Took, s |
|---|---|---|---|---|
| 787 MB | Loopback | 97 MB/s | 19 | 20.8 |
| 787 MB | Loopback | Not the bound | 17 | **30.1** |
| 394 MB | Loopback | Not the bound | 16 | 13.7 |
| 394 MB | Slow | 6.3; 19.7 MB/s | 41 | 36.9 |
| 787 MB | Slow | 11.5; 11.5 MB/s | 61, 65, 75 | 70.7, 86.6, 92.2 |
| 394 MB | Slow, with `--yes` and no plan | Not measured | 16 | **38.5** |

The rates of 11.5 were wrong. Members took their turns by their heartbeats, which after the last restore's election named the wrong primary, so none read alone. They now ask their own member.

**Three shards of 27 GB on two-core machines** took 287 s, in one run with only `--from`, `--time` and `--yes`. The command's own forecast, made before any probe had answered, was 210 s. The time left that `restore` showed after the leader had forecast again came to about 335 s in all.
A dry run afterwards, while members were still reading their files, said 379 s. That is a third too much, and only just within the aim. Speed 1 was then 450 MB/s, a guess at a quiet machine, which gave those cores 0.6.
It was changed to the measured 395 after this run. That computes to about 340 s for the same dry run, and has not been run. The model also prices the layers' bytes like the base's, 32 GB for 27.

No throttled disk was measured: the figures for a volume of 125 MB/s are computed.
