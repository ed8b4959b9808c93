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

On 12 cores of a machine that others kept at a load of 60 to 100, with a link of 150 MB/s. One run each. The bytes are exact, and the times only show that the processor was the bound:

| Design | The store served, GB | Seconds | core-s for each member |
|---|---|---|---|
| Each alone | 6.49 | 51 | 75 |
| Shared download | 2.27 | 50 | 71 |
| The same, one member killed half-way | 2.17 | 33 | 69 |
| The same, one member 3 s late | 2.75 | 47 | 76 |
| The same, one member on one thread | 2.55 | 56 | 73 |
| The same, one member 12 s late | 4.34 | 48 | 74 |
| Shared build | 2.19 | 34 | 65 |

In a whole restore of a replica set, through the agents, the three builds asked the store for 27 MB in place of 80.

## The choice
The product shares the download.

- It takes the store out of the way just as well, and that was the problem.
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
  The shared download's rows above are from before this change, except the last.
- I expected the shared build to cut a member's processor time to well under half. At this size it saved an eighth: building a third took 38 core-s, much of it a cold JVM's fixed cost, and the untuned join 27.

## Not measured
Separate machines, slow links between members, and any size at which the cold JVM no longer matters. The shared build would gain most there, given 10 Gbit/s and a fast disk.
