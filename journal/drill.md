# A drill on one machine

**The problem.** The only way to prove a backup was to restore it into a second cluster, which at full size has 36 TB. A model that played an operator for a week found that the smallest drill
was one whole collection of all shards, and that production never heard of a drill that had passed. But a member builds only its own shard, so one machine can do all that one member does.

## The design

`local/LocalRestore` is one member's restore by files, with no group around it. It calls the restore's own code for each step: `FileChoice`, `DiskNeed`, `BuildProcess`, `SampledKeys`, `Creation`,
`CollectionWriter`, `WitnessEntries` and the swap. It has no tripwire and no lease, as it has no peers and no clients. `drill/` adds the choice of shard and time, and the checks.

| Question | Chosen | Set aside, by reasoning and not by trial |
|---|---|---|
| What kind of server? | A replica set of one, so the restore's commands work unchanged | A standalone starts sooner, but takes no commit quorum, and has no stable checkpoint to compare with the witnesses' time |
| Who can read it? | A key file that lives only in the folder, with the localhost exception off | With no login, any user of the machine could read production's data |
| What if the command is killed? | A shell waits for its input to close, and then kills the server | Finding the old server by its lock file would leave it running until the next night |
| Which port? | The kernel's choice, held by a socket that is bound and does not listen | A port that is only found free can be taken while the server is down for the swap |
| When is a shard overdue? | In the alert's rule: a day for each shard, plus two | A warning in `status` would stay for ever after one drill by hand |

**How independent the comparison is.** The build reads by `DocumentPieces` in its own process. The check reads by the streams that a load uses, from a fresh view, and gets the other side from the server's queries.
So it catches a wrong cut into pieces, page, count or swap, and `validate` catches a wrong index entry. Both readers use the same fold and the same ranges, so it cannot catch an error in those.
The self-check is there for that, and the checker requires that all shards' drills add up to a snapshot read.

## Its time

One collection of 3.0 GB with three indexes and 68 layers, on 8 pinned cores, from a directory server with no delay. The bench is `scripts/bench-restore --size 3GB --members 1 --cores 8 --delay 0`.
The two took turns on the same store, at commit b143bbe1. Other work kept the machine's load between 80 and 124 on 32 cores, so the runs differ more than the two programs do.

| Run | The bench's restore, s | The drill's restore, s | The drill's checks, s |
|---|---|---|---|
| 1 | 38.4 | 22.9 | 53.5 |
| 2 | 33.7 | 17.6 | 52.7 |
| 3 | 16.4 | 12.1 | 45.6 |

The drill's restore was the shorter each time. It runs the same build, and has no lock, staging or switch. Its clock also starts later, once the command has chosen its shard.

**The checks are most of a drill.** In an earlier run on 8 processors, comparing took about 12 s and `validate` about 24 s. The server validates a collection on one core, and locks it meanwhile.
Scaled to 750 GB in one collection, the checks above would take 3 to 4 hours, which fits a night. `validate` with `background` could run beside the comparison, but does not check the files' structure.

## What was wrong at first

- Choosing the shard read the config group's catalog. Damage there ended the command before it had a shard, so nothing was recorded. The shards now come from the store's ledger.
- A cluster that runs with a feature flag, such as that for the validation level `constraint`, failed its drill, as the private server lacked the flag. The store does not record flags, so `--mongod` takes a script.
- The drill had its own loop over a build's witnesses, and missed the large ones once the build began to name those. `validate` found the missing multikey flag in `WrittenKindsIT`. `BuiltCollection` now gives them all.
- A reader does without a chain's newest link if that is damaged, so a drill passed over it. With two damaged links it ended before it had a shard. It now requires sound chains, and takes shard and time from the ledger if it must.
- Before the first backup it said that the store was not the cluster's, as no log lease yet names a group.

## What the forecast learns

A drill's duration says little about a restore, as its machine has other cores, another disk and another way to the store. The forecast has those from each member's own probes.
What it only guesses, by two constants, is the processor time that this data needs: its indexes, its layers and its documents' sizes. So a drill records its build's processor time, scaled by the probe of its own cores,
and the forecast puts that in place of its guess. Builds under 20 GB do not count, so that the JVM's start is a small share. That bound was reasoned and not measured, and no forecast has yet been compared with a restore after such a drill.
