# An older agent that took over a rewind kept writes blocked

Found by a model that wrote none of the code, before any release had it.

- **How it showed.** In a half-upgraded cluster, a new leader [lifted its block to stage a collection](index-built-under-the-block.md), and was replaced by an agent of 0.2.1. That one put the block back, and waited without end for a task that had never been given out.
- **Cause.** The rewind had a new transition, but only the restore by files had a new protocol number.
- **Fix.** One number for all routes, so any restore is refused while an older agent runs. Every restore's lock also needs the new writer, which keeps out one that starts later.
- **Test.** `RequiredJobsTest`, since [one check](../oldest-release.md) refuses every such agent.
