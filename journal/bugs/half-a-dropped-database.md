# A time inside a slow `dropDatabase` restored part of the database

Found by a model that wrote none of the code.

- **How it showed.** A done backup restored one collection of three, with success. During the drop the primary shard had been copied twice, or a shard had joined.
- **Cause.** `GroupsAt.startOf` went back one image only, and wanted every group's history from the start of the command. When it found nothing, the command passed for one that had done nothing.
- **Fix.** It goes back through every image, and needs only the primary shard and the config group. Any other shard is read from where its history begins. A database whose start cannot be had is `halfDropped`: a restore or promotion refuses it, and gives its remaining collections by name.
- **Wrong guess.** At first a shard fell back on a later image wherever the earlier one was missing. A part whose image expired under a restore would then have read as empty. `stateHolding` refuses that.
- **A kept backup** has no log, so it still lacked the dropped collections. `UnfinishedDrops` adds them to its bases, with their routing rows, in a form that a plain fold passes over. So copies, sweeps and earlier releases need no change, and a base that an earlier release wrote still gives the refusal. The floor waits at the drop's start until then, which costs the leading group one reading of each catalog a round while a backup awaits keeping.
- **Test.** `ClusterAtIT`, the four tests that use `timesInsideADrop`.
