# An undo's pattern could miss a time series in silence

A test of `undo 'app.*' --except '*.*e*'` was done, and had left the series `app.loads` as it was.

**Cause.** Patterns were matched against the stored name, `app.system.buckets.loads`. So `app.l*` missed it too.

**Fix.** They are matched against the name that clients use.

**Test.** `TenantUndoIT`.
