# One lost object of a kept backup stopped `copy` for good

Found by a model that wrote none of the code.

- **How it showed.** Every run failed and advised `verify`, which had withdrawn that backup already.
- **Cause.** Only a withdrawal with a cause excused damage, and that of a kept backup has none.
- **Fix.** `OfferedTimes` goes by the times that are withdrawn, whoever withdrew them. `verify` also puts such a backup back once its objects are sound again.
- **Test.** `StoreCopyTest.aLostKeptBackupStopsTheCopyOnlyUntilItIsWithdrawn`.
