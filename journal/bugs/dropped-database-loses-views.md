# On a replica set, the runbook for a dropped database lost its views

Found by a model that wrote none of the code.

- **How it showed.** A restore to the earliest last good time that `changes` listed said done, and the views were gone.
- **Cause.** The server drops `system.views` first, and `changes` did not list that.
- **Fix.** It lists a drop of that table by which a database loses views, as an event of the kind `views`.
- **Test.** `OddDefinitionsIT.theEarliestLastGoodTimeOfADroppedDatabaseHasItsViews`.
