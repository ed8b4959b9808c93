# The simulation missed a sweep that raced with a bucket going back

Found by the simulation, when added requests moved seed 10's schedule.

- **How it showed.** `aBucketThatGoesBackJustBeforeASweepLosesNoTime` said that times were lost.
- **Cause.** The test excuses only a sweep that is already deleting, and knew one by an object that is missing 1.75 s later. Here such a sweep deleted two links within 0.2 s,
  and the log wrote new links under both names within 1.5 s. The product found the damage and withdrew those times.
- **Fix.** The test compares the bytes. Its seeds, its limit and its assertion are the same.
- **Wrong guess.** I blamed the change to which link a sweep spares. A trace of every write and delete showed otherwise.
- **Made exact.** Any changed object then excused any lost time, as a model that wrote none of the code noticed. The store now records what sweeps delete. Any other change is a violation, but for a plug.
  Only damage in the swept group is excused, and that of [a merge under way](merge-outlives-its-uploads.md), which the wide excuse had hidden.
