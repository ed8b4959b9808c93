# A merge names uploads that the bucket has lost

Found by the simulation, once its [excuse for a racing sweep](simulation-missed-a-racing-sweep.md) was made exact.

- **How it shows.** The bucket goes back between a merge's uploads and its link. The link is written, the slices are swept, and the self-check withdraws the merged times.
- **Cause.** A chain notices that the bucket went back only if the link before is gone.
- **Fix.** Compaction looks for its uploads once the link is written. If one is missing it takes the link back, and the next holder merges again. The simulation no longer excuses a merge.
- **Its inputs too.** Seed 157 then showed a merge that took a slice which had gone with its link for damage, and named it in a layer. It now looks whether the link is still there.
- **Later**, a model that wrote none of the code saw that a holder which dies after its link takes nothing back. It now also looks before the link.
- **Not chosen.** The same for the log and for images, whose links follow their uploads at once. It would nearly triple the log's listings.
- **Cost.** Two listings for each object that compaction writes.
- **Test.** `MergeAmidPutBackTest`.
