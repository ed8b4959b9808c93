# A second damage stayed in a counter

A model that wrote none of the code found this.

**How it showed.** Two jobs each added 50. Each was undone by its own `--bad` over one span, and only the first 50 came off.

**Cause.** An earlier undo was credited with every write that its span overlapped.

**Fix.** The earlier undo's filter is judged again for each document (`Authorship`), from that undo's start. Where its share cannot be known, the counter is listed.
A span that holds an earlier undo's whole span subtracts what that one left. At first this case was listed too, though its share is known.

**Test.** `UndoRulesTest.eachOfSeveralJobsComesOffACounterOnceInAnyOrder`, `aWidenedSpanTakesOnlyTheRestOffACounter` and `aCounterIsListedIfAnEarlierUndoTookOnlyPartOfTheSpanAndMore`.

Keeping the receipts would also tell, but they hold ids that `forget` would have to find, and earlier undos have none.
