# The checker passed a run whose standby had stalled

Found by a model that wrote none of the code, in reading the changes to fault tests.

- **Cause.** The standby's commands had been given a history of their own, which no rule read. So a wait that ran out ended the run early with no violation, and no exit status was checked.
  Nor did any rule read a `StandbyAnswer`. Only the result and data of a promotion that took place were judged.
- **Fix.** That history is handed to the rules when the run ends, however it ends.
- **Test.** `VerdictTest`.
- **Also.** To accept the seal that ends a copy, `FenceRules` had let any seal without a holder repeat a token. It must now skip slots too.
- **Pauses and refusals.** The checker also resumed a paused standby, and repeated a refused promotion, with only a note. That hid [a bug](standby-needs-two-resumes.md).
  A pause now needs a broken log, with a time that is no longer on offer or a source that the checker put back. A refusal needs such a pause, or a time that has gone. A fault excuses only a command that failed during it.
