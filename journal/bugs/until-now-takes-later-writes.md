# `--until now`, typed again, took back later good writes

A model that wrote none of the code found this.

**How it showed.** The same line with `--until now` removed an order that had come in since the first run.

**Cause.** Only a missing end and `latest` counted as open. `now` and `'1 minute ago'` were already times when the command looked, so they passed for fixed.

**Fix.** The command judges the typed words (`Times.movesOn`). The cost: to widen a span that ended `'10 minutes ago'`, the operator must give a date and time. The command says so.

**Test.** `UndoIT.theSameLineAgainLeavesLaterWrites` and `TimesTest.onlyWordsMoveOn`.
