# How is a build checked against a second fold?

**Problem.** Once members share their stretches, one flipped bit in a fold reaches all three, and their digests agree. [The list of checks](checking-one-build.md) chose to compare sums with the fold that writes the next base.

**What is compared.** For each collection on each shard: the number of documents, their bytes, and a sum of their hashes that ignores order. The build's digest already had all three, so the build does no more work.
The base is for the end of the restore, and clients may have written by then. So the sums are taken where the fold reads a fill's source, before any later change is applied.

| Question | Options | Choice |
|---|---|---|
| How fine are the sums? | For each stretch, which needs the plan to be stored; for each collection | For each collection. The remedy is the same, and any fold can give them, however it cuts its pieces |
| Where do they wait? | In the fill, in the log; in a control row | A row. The first plan was the fill. But the cluster that replaces a lost one has no store when it is restored, so it logs no fill and writes no base, and that is the restore that matters most |
| What if no base folds them? | No check; a fold for the sums alone | That fold, a minute after the restore. It costs such a cluster one more download |
| What if the base changes hands? | Partial sums in its draft, which an older agent would drop; the same fold for the sums alone | The second, as it exists anyway. The stored format does not change |
| Who erred? | A third fold decides; nobody decides | Nobody. Either way the store's history of that collection is not the cluster's, so it is withdrawn and the group is copied |
| What carries the alarm? | The withdrawal; the mark of a mixed state; the row | The row, until an operator accepts it. A withdrawal is mended by the next copy, which copies the wrong document. The mark would stop backups |
| On another machine than the builder? | Each member folds what the others built | Not built. One agent folds all, so a third of the stretches meet their builder again. That catches any passing fault. A machine that always errs alike is left to the stretches that are repeated |

The fold for the sums alone first read each 256 MB by itself, in 1,255 requests for 2 GB. It now reads as a build does, in 200.

A wrong index key is not caught. Nor is anything before the switch.

**Tests.** `SecondFoldTest` flips one bit of one document in the build's sums, on each of the three ways to a verdict. `HistoryAcrossFilesIT` shows that real builds are confirmed, and the checker that no fault raises a false alarm.
By hand, a build that was changed to flip one bit of one document in 20,000 restored without complaint. The alarm came 16 s later in a cluster with a store, and 74 s later in one without.
