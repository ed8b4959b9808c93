# A member that had fallen off the oplog held a restore by files

Found by a model that wrote none of the code.

- **How it showed.** The restore waited with the lock, far beyond its 2 minutes.
- **Cause.** Any new file time counted as progress, and an idle server writes a file every minute.
- **Fix.** File times count only while the member does not answer or is syncing.
- **Test.** `MemberStepsTest.aMemberThatHasFallenOffTheOplogMakesNoProgressByWritingFiles`.

**Still open: a member in maintenance.** The last check ran that trigger, and the restore was still waiting after 270 s. Such a member does not serve but applies every write,
and `MemberReporter.observe` counts each as progress. Counting them only up to the tripwire should mend it, and has not been tried.
`MemberStepsTest.norDoesOneInMaintenanceByKeepingUp` is expected to fail.
