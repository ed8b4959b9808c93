# A second damage stayed in a counter

A model that wrote none of the code found this.

**How it showed.** Two jobs each added 50. Each was undone by its own `--bad` over one span, and only the first 50 came off.

**Cause.** An earlier undo was credited with every write that its span overlapped.

**Fix.** The earlier undo's filter is judged again for each document (`Authorship`), from that undo's start. Where its share cannot be known, the counter is listed.

**Test.** `UndoRulesTest.eachOfSeveralJobsComesOffACounterOnceInAnyOrder` and `aCounterIsListedIfAnEarlierUndoTookOnlyPartOfTheSpanAndMore`.

Keeping the receipts would also tell, but they hold ids that `forget` would have to find, and earlier undos have none.
