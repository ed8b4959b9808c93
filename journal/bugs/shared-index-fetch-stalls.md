# Waiting for another thread's fetch of an index stalled a simulation

To save requests, a thread that wanted a run's index waited for any other that was fetching it. `SimulatedWeekTest` then ran for 17 minutes with next to no processor time, and was stopped.

**Cause.** A thread dump showed the merge waiting for a neighbour's fetch, while it held the lock of the simulated store. Each such wait runs to its limit. Whether a real store can cause the same was not established.

**Fix.** The change was taken back. Commit 36c8f0ac, at which the figures were taken, has it. Without it, threads that start on neighbouring collections can each fetch the same index.
