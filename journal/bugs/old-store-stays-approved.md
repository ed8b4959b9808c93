# An operator could send backups to a store that the cluster had left

Found by a model that wrote none of the code.

- **How it showed.** After a move, an `operator` login wrote the old address into the settings, and running agents used it.
- **Cause.** Each agent remembered every address that it had ever seen approved.
- **Fix.** It remembers only the latest.
- **Test.** `SafeDefaultsIT`.
