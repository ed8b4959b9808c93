# `Checked` counted kept backups that no pass had read

Found by a model that wrote none of the code.

- **How it showed.** With `--check-every 1min`, a flipped bit in a kept backup went unnoticed while `Checked` moved past it.
- **Cause.** Kept backups had at least 90 days whatever was chosen, and every pass counted as whole.
- **Fix.** A chosen period covers them. The saved progress lists those that passes have left out, and `Checked` goes by the oldest. In a large store it can so be 90 days old by default.
- **Test.** `PassScheduleTest`.
