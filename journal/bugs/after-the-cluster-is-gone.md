# What an operator was told after losing the cluster

Found by a model that wrote none of the code.

- **How it showed.** `list --from` had the last backup as running for good. The runbook set up the new cluster with no exclusions or keep rules, and said to delete the old prefix, which has the kept backups.
- **Cause.** Only agents end a backup. The runbook was older than those settings.
- **Fix.** With `--from`, an unfinished backup is `unknown` once the leading group's log is 2 minutes old. It is not `failed`: in a copy, it may have ended since. The runbook names every setting, and keeps the prefix.
- **Test.** `LogStillnessTest`.
