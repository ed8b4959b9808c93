# A merge names uploads that the bucket has lost

Found by the simulation, once its [excuse for a racing sweep](simulation-missed-a-racing-sweep.md) was made exact. It is open.

- **How it shows.** The bucket goes back between a merge's uploads and its link. The link is written, the slices are swept, and the self-check withdraws the merged times.
- **Cause.** A chain notices that the bucket went back only if the link before is gone.
- **Not tried.** Looking for the uploads once the link is written, and taking the link back if one is missing.
- **Test.** `MergeAmidPutBackTest`, an expected failure.
