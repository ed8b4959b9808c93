# The plan of `restore --users` did not name the users that stay

Found by a model that wrote none of the code.

**How it showed.** A user made after the time restored, with one of Cutline's roles, was still there afterwards. The plan listed dropped, reset and added users, and not this one.

**Cause.** Such users stay so that the agents can log in. The plan compared only the present with the result, and never the result with the past.

**Fix.** The plan lists them under "Users kept".

**Test.** `PlanAndUndoIT.accountsAreNamedInThePlanGainNoCutlineRoleAndComeBackAsPrinted`.
