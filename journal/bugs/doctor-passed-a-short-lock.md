# `doctor` passed a lock of 14 days for backups that are kept 7 years

Found by a model that wrote none of the code. The warning would have come only once a backup was older than the lock, when its objects could no longer be protected.

**Cause.** The lock was compared with `--retain` and with the age of the oldest backup, and not with how long backups will be kept.

**Fix.** `BucketFindings.historyOf` also takes the longest `--keep-*` span, and the life of each backup that is kept or held. A short lock in compliance mode also passed if the agents could not remove versions. That mode is there to bind administrators, so it now gets a warning too.

**Test.** `BucketFindingsTest`.
