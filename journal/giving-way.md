# How fast may a full copy read a member that clients are writing to?

**Problem.** A copy ran flat out. With a member and its agent on six cores of a quiet machine, and 3,750 majority writes a second, it took the clients' 99th percentile from 10 to 85 ms. The aim is twice the usual, by default, with no loss on an idle member.

| What to go by | Verdict |
|---|---|
| A fixed default rate | Too slow for an idle member, or too fast for a busy one |
| The host's idle processor time | It misses the disk and the cache, and an agent in its own container does not see the member's. Not built |
| Idle scheduling, as for a build | Half of the work is the member's own, in a thread that the agent cannot touch. Not built |
| The member's read latencies | The copy's own reads are counted among them. Not built |
| The primary's write latencies since it started, as the usual | One import spoils them for as long as the server is young. Not built |
| **The primary's write latencies, against those at the least rate** | Chosen. It is what clients feel, wherever the copy runs |

An explicit `--max-rate` turns this off, so the operator has a way to each behaviour with no new option. A copy that gave way is not noted as the shard's speed, which would have lengthened the forecasts of restores.

## The rule

The rules were compared in a model, which `ClientPaceTest` keeps: writes queue once the copy passes four fifths of the room that they leave, and there are checkpoints and hiccups that the copy does not cause.

| Rule | 99th percentile, times the usual | Share of the room used |
|---|---|---|
| Pool all writes of two minutes, and halve while over 1% exceed 1.5 times the usual 99th percentile | 1.3 to 3.6 | 0.3 to 0.75 |
| The same with a second threshold and smaller steps | 1.3 to 1.9, but up to 7 if a checkpoint falls into the learning | 0.6 to 0.8 |
| Compare each sample's tail with the median of the usual tails, and cut by 30% when it is slow | 1.1 to 1.5 | 0.5 to 0.7 |
| **The same, but only after two slow samples in a row** | 1.4 to 1.5 | 0.75 |

I expected the pooled percentile to be best, as it is the aim itself. But one stall decides a pooled percentile, and only a median forgets it.
The third rule passed the model and then stayed at 20 MB/s on a real member, on a machine so busy that one sample in five was slow by itself. Hence the last.

## On a real member

One member with 1.2 GB and its agent were pinned to four cores, beside 2,500 majority writes a second. `--max-rate 10GB` stood for the old behaviour, and the two ran in turn. Other work kept the machine at a load of 250 to 300, on those cores too.

| | Flat out | Giving way | Flat out | Giving way |
|---|---|---|---|---|
| 99th percentile just before, ms | 111 | 280 | 177 | 146 |
| During the copy | 286 | 281 | 163 | 170 |
| MB/s | 64 | 35 | 86 | 43 |

The paced copies stayed within 1.2 times the usual, and left the least rate. But the usual itself varied by more than twice, so this does not show that the aim is met. That takes the first measurement again, on a quiet machine.

With no clients, at a load of about 190, the old behaviour copied 99 and 116 MB/s and the new one 98 and 103.

## What it does not do

It does not see readers. It never goes below 20 MB/s, where a shard of 750 GB takes ten hours. It paces only reading, so the sorted stripes of a collection with random ids are still compressed in bursts. The comparison after a full backup is not paced.

## The first measurement again

[Four runs at 36c8f0ac](../docs/performance.md#clients-during-a-full-backup) did not settle it. The usual percentile again varied by more than twice, and the one run that began long enough after the load missed the aim.
