# A time inside a slow `dropDatabase` restored part of the database

Found by a model that wrote none of the code.

- **How it showed.** A done backup restored one collection of three, with success. During the drop the primary shard had been copied twice, or a shard had joined.
- **Cause.** `GroupsAt.startOf` went back one image only, and wanted every group's history from the start of the command. When it found nothing, the command passed for one that had done nothing.
- **Fix.** It goes back through every image, and needs only the primary shard and the config group. Any other shard is read from where its history begins. A database whose start cannot be had is `halfDropped`: a restore or promotion refuses it, and gives its remaining collections by name.
- **Wrong guess.** At first a shard fell back on a later image wherever the earlier one was missing. A part whose image expired under a restore would then have read as empty. `stateHolding` refuses that.
- **Left.** A kept backup inside a drop still lacks the dropped collections. It now says so.
- **Test.** `ClusterAtIT`, the three tests that use `timesInsideADrop`.
