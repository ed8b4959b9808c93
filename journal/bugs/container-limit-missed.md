# A container's memory limit was missed

Found by a model that wrote none of the code. In a container of 1 GiB under cgroup v1, an agent's heap could grow to 4 GB.

**Cause.** `bin/cutline` and `scripts/lib/jobs.sh` read only the top group's `memory.max`. Version 1 has another file, and a container that shares the host's cgroup namespace has its limit further down.

**Fix.** One function reads both versions, from the process's own group up to the top. Taking a sixteenth of the tightest limit would have halved every packaged agent's heap, as the service has `MemoryMax=50%`.
So a limit below the top allows an eighth, which leaves those as they were.

**Test.** `LauncherMemoryTest`, on a made-up `/proc` and `/sys`. No real container was run.
