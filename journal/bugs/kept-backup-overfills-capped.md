# A kept backup restored a capped collection over its cap

Found by a model that wrote none of the code.

- **How it showed.** One backup restored 16 documents while it had its log, and 17 into a cap of 16 afterwards. A later `movePrimary` then aborted a server.
- **Cause.** Its time lay between an insert and the eviction. A reader finds that out from the log just after, which a kept backup lacks.
- **Fix.** The kept base leaves those documents out as it is written.
- **Left.** Bases that 0.3.0 has kept stay as they are. A kept time between the buckets of a new time series and its view has the like gap, and gives the buckets alone. So does one inside a drop.
- **Not chosen.** Leaving the buckets out of the base would lose their data in mid-drop. Adding the view means writing a document, and often a `system.views`, that the group did not have.
- **Test.** `KeptCappedTest`. `KeptSeriesTest` has the expected failure.
