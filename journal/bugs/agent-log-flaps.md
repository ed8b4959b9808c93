# An agent logged "no longer fails" while the store was still down

Found by a model that wrote none of the code.

- **How it showed.** During one outage the log went back and forth between "cannot ..." and "no longer fails to ...".
- **Cause.** A periodic task also returns without an error when it has nothing to do: it is not due, or its agent has lost the log's lease. Each such return ended the lapse.
- **Fix.** A failure is logged again only after a minute without one, and the line that ends it says no more than that. `status` still drops the finding at once.
- **Test.** `RecurringFailuresTest.aTaskThatSkipsItsWorkBetweenFailuresIsLoggedOnce`.
