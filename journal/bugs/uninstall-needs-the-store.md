# `uninstall` failed once the store was gone

Found by a model that wrote none of the code.

- **How it showed.** With the store switched off or the bucket deleted, it exited with 1 every time.
- **Cause.** Its check for a mixed state read the ledger too.
- **Fix.** It asks only the control tables. What the ledger says outlasts an uninstall anyway.
- **Test.** `RoutineChangesIT.uninstallingLeavesTheApplicationAndNothingOfCutline`.
