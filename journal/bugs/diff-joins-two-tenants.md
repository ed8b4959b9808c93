# `diff` showed one tenant's deleted document as updated into another's

Found by a model that wrote none of the code.

- **How it showed.** One tenant's order was deleted, and another inserted its own under the same `_id`. `diff` counted one update.
- **Cause.** A lone document at each end was paired whatever its shard key, as an update can change that.
- **Fix.** Once the log shows an insert with another shard key, only equal keys are paired.
- **Not covered.** A comparison without the log, as across a load, cannot tell the two cases apart, and still pairs them. Nor can a rewind's own delete and insert.
- **Test.** `SearchIT.aLoadDoesNotTurnOneTenantsDocumentIntoAnothers`. The model in `diffIsTheDifferenceOfTwoSnapshots` had paired by `_id` alone, and now has the rule too.
