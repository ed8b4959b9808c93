# `--reverse --field` also reversed counters

A model that wrote none of the code found this.

**How it showed.** Reversing only `price` put the damage back into `balance`.

**Cause.** A reversal inherits its undo's counters, and a counter was always chosen.

**Fix.** Inherited counters say how to merge, and choose nothing.

**Test.** `UndoRulesTest.reversingOneFieldLeavesThatUndosCounter`.
