# A restore blocked the whole cluster's writes for an index build

Found by a model that wrote none of the code.

- **How it showed.** A text index of a 128 MB collection was dropped. The default restore chose a rewind, promised 1 s of blocked writes, and blocked them for 27 to 40 s.
- **Cause.** A rewind built missing indexes after its rewrite, and the plan priced one such pass at 300 MB/s whatever the kind. The server needs 5.5 core-s/GB for an
  ordinary index, 69 for a wildcard and up to 480 for text. Reading the other routes showed two more builds under the block: a rewind staged whatever the last moments before
  the block had spoiled, and every whole restore built a time series' TTL index in the switch.
- **Fix.** `BuildBudget` allows a shard one second of builds, priced for the worst documents, as the store does not know how many keys one gives.
  - Beyond that a rewind loads the collection, before the block. The plan shows that, and so compares the routes fairly.
  - If the need shows only under the block, the leader lifts it, stages, surveys once more and blocks again. Each return stages at least one more collection, so it ends.
  - The TTL index waits as a pause, as in a partial restore, and is built after the lift and before the result.
- **Rejected.** Building on the live collection before the block. It is faster than a load, but it changes live data while `cancel` must still leave none changed, puts the index
  into the time for undoing, and fails for a unique index that the damage violates. Refusing the late case: simpler, but it throws away hours of staging.
- **Not covered.** Once the rewrite has begun the cluster is mixed, and the block cannot be lifted. A collection that has to be loaded then, as after a `movePrimary`, is loaded under it.
  Three ways out were weighed, and none was built. Lifting the block lets clients write to a mixture, and no restorable time would have those writes. Staging every unsharded collection beforehand
  makes each rewind a load, and a move spoils staging too. Keeping the moved copy needs a proof that it equals the original, which the log cannot give across a new UUID.
  Comparing that copy with the store would read all of it under the block, and the move itself has already copied and indexed it there. A decoy of the same name on every other shard might make the move fail, but leaves misplaced collections if the restore dies.
- **Test.** `BuildsAndTheBlockIT`, `WriteBlockTest.aRestoreThatGoesBackToPreparingLiftsItsBlockThenAndAtItsEnd`.
