# `auto` restarted a member whose TTL monitor had just been stopped

Found by a model that wrote none of the code.

- **How it showed.** Documents outside the restore expired.
- **Cause.** The choice rested on a heartbeat of an inspection, up to 45 s old, and nothing looked again.
- **Fix.** The members are asked before the builds are awaited and again before the restarts, and their group is then loaded. Each agent asks once more just before it stops its member, and the restore then [loads too](refused-files-fail-restore.md).
- **Test.** `FilesSparedIT.aStoppedTtlMonitorStaysStopped`, `FilesFaultsIT.aTtlMonitorThatIsStoppedDuringTheRestartsLeadsToALoadAndStaysStopped`.

Setting the parameter again after the start races with the monitor's first pass. Going on without that member is no better, as the arm would restart it.
