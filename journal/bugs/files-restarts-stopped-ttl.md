# `--method files` started a stopped TTL monitor

Found by a model that wrote none of the code.

- **How it showed.** Documents outside the restore expired.
- **Cause.** Only `auto` was kept from the route.
- **Fix.** The same as for [`auto`](auto-restarts-stopped-ttl.md): the check is in the route, so it holds however that was chosen.
- **Test.** `FilesSparedIT.aStoppedTtlMonitorStaysStopped`.
