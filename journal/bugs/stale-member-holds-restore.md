# A member that had fallen off the oplog held a restore by files

Found by a model that wrote none of the code.

- **How it showed.** The restore waited with the lock, far beyond its 2 minutes.
- **Cause.** Any new file time counted as progress, and an idle server writes a file every minute.
- **Fix.** File times count only while the member does not answer or is syncing.
- **Test.** `MemberStepsTest.aMemberThatHasFallenOffTheOplogMakesNoProgressByWritingFiles`.

**A member in maintenance** still held a restore for over 270 s after that fix. Such a member does not serve but applies every write,
and `MemberReporter.observe` counted each as progress. They now count only up to the tripwire.
The test is `MemberStepsTest.norDoesOneInMaintenanceByKeepingUp`.
