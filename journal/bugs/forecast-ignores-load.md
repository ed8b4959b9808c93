# The forecast knows nothing of the clients' load

Found in [a day at full load](../a-day-at-full-load.md).

- **How it showed.** A dry run gave 40 s for a restore by files of 48 shards under 180,000 updates a second. With a primary's machine lost on the way, it took 83 s.
- **Cause.** `Workload` prices a restart as at rest, where a busy `mongod` took up to 19 s to stop. It cannot foresee a fault.
- **Left.** It is open, and no fix was tried: there is one measurement, which mixes the load with the fault. Each restore corrects the next forecast.
- **Test.** `WorkloadTest`, as an expected failure.
