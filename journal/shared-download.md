# Sharing a group's download, against sharing its build

## The problem
In a restore by files each member fetches its whole shard: 0.52 GB for each GB restored. For 48 shards of 3 and 36 TB that is 56 TB, or 78 minutes at 100 Gbit/s, against
some 20 for the build itself (computed). Two cures bring the store's share to a third, and both were built.

- **Share the download.** Each range of the store has one owner, which fetches it and hands it to the other two. Every member still builds everything.
- **Share the build** ([the experiment](../experiments/shared-build)). Each member builds a third of the keys. It then fetches the other thirds' finished tables, moves their record
  and `_id` leaves into its own file still compressed, and merges their other indexes.

## Figures
`scripts/bench-build FOLDER 4000000-68 group LINK` runs three cold builds of 4.2 GB with 68 layers and three indexes. Each has 4 threads and 2 GB. They share one machine, one disk and one
capped link to a store 20 ms away, and reach each other over loopback. Every page is read back, the digests must agree, and one member's files are compared with the generator's documents.

On 24 cores of an idle AMD EPYC machine. Medians of three runs, with the range of the seconds:

| The store's link | Design | Seconds | The store served, GB | core-s for each member |
|---|---|---|---|---|
| 150 MB/s | Each alone | 46.0 (45.9-46.1) | 6.49 | 62 |
| | **Shared download** | **17.5** (17.2-17.6) | 2.16 | 77 |
| | The same, one member killed half-way | 18.4 (18.3-18.5) | 2.23 | |
| | Shared build | 24.3 (23.9-25.1) | 2.19 | 60 |
| 5,000 MB/s | Each alone | 12.8 (12.6-12.8) | 6.49 | 64 |
| | Shared download | 13.2 (13.1-13.5) | 2.16 | 70 |
| | Shared build | 14.1 (12.3-14.5) | 2.19 | 60 |

Behind the slow link the shared download takes 1.2 times the link's own 14.4 s. The experiment joins only after its third is built, which adds 7 to 10 s.
Overlapping the two might bring it level there, but it cannot beat the link.

Uneven members were tried once each at 150 MB/s on a busy machine, where only the bytes mean anything. The store served 2.75 GB with one member 3 s late, 2.55 with one on a
single thread, and 4.34 with one 12 s late.

In a whole restore of a replica set, through the agents, the three builds asked the store for 27 MB in place of 80.

## The choice
Releases up to 0.3.1 shared the download. It made [48 shards slower](time-at-size.md), and is gone.

- It takes the store out of the way just as well, and that was the problem. With a fast store neither design gained anything at this size.
- A member depends on no other. With a shared build, a lost member's third must be built again by someone, and the experiment simply waits for ever.
- Three independent builds check each other through their digest. With a shared build, one member's bad memory would be on all three.
- A member receives the store's zstd blocks, 0.52 of the data. Finished pages are about a fifth larger, so on a slow link the shared build is the slower.

It is **off by default**, because it opens a port on a database host and needs a secret.

## Decisions within it
- **The secret is a file.** The first plan was a random key in the restore's control row, with nothing to configure. But the status roles can read those rows and cannot read the store, and the key
  would have let them read it through any build.
- **Always AES-GCM, and no TLS.** An agent has a client's certificate at most. One path for every cluster also leaves no plain mode to get wrong.
- **Pull through an owner, not push.** Builds do not make quite the same requests if their budgets differ or one has resumed. A request that nobody else makes is then just a miss.
- **Those ahead wait.** A cache alone holds a few seconds of the download, so a difference of 1% in speed would end the sharing within minutes (computed), and nothing would bring the builds together again.
  The wait ends after 4 s without a sign of the follower.
- **Nobody is awaited for the ranges of a build that nobody follows.** Otherwise one that is far behind fills the owners' memory with ranges that the others have passed. A unit test with a tiny memory shows it.
  The benchmark did not: 4.34 GB, which is twice the store and the least possible, was measured before this rule.

## Wrong guesses
- I took AES-GCM to be nearly free. In a cold build it was 30% of the samples in Java code. The JVM uses the processor's instructions only once their caller has run thousands of times, and messages of 2 MB are too few.
  Sealing and opening the first gigabyte cost 12.3 core-s, against 0.8 when warm. Sealing 5,000 small messages first brings that to 4.2, the warm-up included. More of them gained nothing.
- I expected the shared build to cut a member's processor time to well under half. At this size it saved almost nothing: building a third took 32 core-s, half of what the whole takes, and the untuned join 27.
  Much of both is probably a cold JVM's fixed cost.

## Not measured
Separate machines, slow links between members, and any size at which the cold JVM no longer matters. The shared build would gain most there, given 10 Gbit/s and a fast disk.

## How it works

Each read of 32 KB or more has one owner, chosen by a hash. The owner fetches it, and keeps it until the others have asked, in up to an eighth of its build's memory.
When that is full, a build that is ahead waits for one that is close behind.

A peer's reads go to the next owner if it cannot be reached, has another secret, is frozen for 4 s or delivers nothing for 30 s, and the agent logs a warning. One that starts over about 4 s late, or resumes further back,
reads from the store. So does a member that is passed a damaged block.
