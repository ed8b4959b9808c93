# A standby could not be abandoned, and a promotion reported another's success

10 of 512 simulation seeds that had not been tried failed, for two causes. Both were in the product.

## Abandoning never ended

- **How it showed.** Eight seeds stayed in `ABANDONING`, with writes blocked, while each shard's token rose without end.
- **Cause.** The leader shut out all holders for good, and then moved from `PROVING` to `OPENING`. An `abandon` between the two won the compare-and-set, and asked the shards for work that no holder could do any more.
- **Fix.** It shuts them out in `OPENING` or `CLOSING`, which lead only to the end, and still before it lifts the block.
- **Test.** `SimulationTest.aStandbyGoesOnOnceItsFaultsHaveEnded`.

## Another promotion's success

- **How it showed.** In two seeds a cancelled promotion was reported done, at a time that it had not asked for.
- **Cause.** Its command had stood still while a second promotion succeeded and a new standby took the state's row. With no state to read, it took the standby's result for its own.
- **Fix.** A success counts only at the promotion's own time, and the result is read before the state.
- **Test.** `SimulationTest.aPromotionReportsOnlyItsOwnSuccess`.
