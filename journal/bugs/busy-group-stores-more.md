# A busy group stores more than twice its log and three images

**How it showed.** The simulated week with 25 writes a slice held 69,126,390 bytes against a bound of 67,775,261. Release 0.2.1 gives the same two numbers, so it is neither new nor chance.

**Cause.** No garbage was left: 32.5 MB were layers, 35.2 MB were 35 bases, and 1.3 MB the ledger. The bound assumes that each base is followed by as much log as it holds.
But a base lies at the end of a layer, the last one before a restore would read twice the data. Here a layer is 19% of the data, so five layers of 0.95 MB follow each base of 1.01 MB.
Each base can so cost up to one layer more. For a 750 GB shard with three bases a week that is about a tenth of one image.

**Tried.** Looking ahead only by the log that arrives while a base is written, and not by a whole layer. The week then held 70.1 MB, so I took it out again.
With each base one layer later the week kept the bound, but `BaseRuleTest` failed: a restore read too much while the next base was written. Recovery time matters more, so this stays open.

**Test.** `SimulatedWeekTest.withManyWritesItIsAsCheap` is an expected failure. `withManyWritesEachBaseCostsAtMostOneLayerMore` checks the rest of that week, and the bound that does hold.

**After the fixes to 0.3.0.** The same seed's excess passes the test's limit of 1,400,000 bytes, of about 69 MB. The limit is unchanged, and is an expected failure. The bound of one layer for each base still has to hold.
The cause is that compaction now lists each object that it has written, before its link and after it. The test's faults strike per request, so the week has more takeovers, and the ledger more versions:

| Seed 3 | Holders | Ledger's versions | Ledger's bytes | Excess |
|---|---|---|---|---|
| 0.3.0 | 1,150 | 918 | 1,220,144 | 1,266,313 |
| With both listings, and no fault striking either | 1,151 | 897 | 1,217,271 | 1,326,378 |
| With only the listing after the link | 1,389 | 964 | 1,299,844 | 1,402,325 |
| With both, as it is | 1,697 | 1,040 | 1,414,043 | 1,455,418 |

Each is one run. Dropping the first listing is not enough, and both keep a bucket that went back from losing data. Sparing them in the test would change its faults. One listing for a whole link was not tried.
