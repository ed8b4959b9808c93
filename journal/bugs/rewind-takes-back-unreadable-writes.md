# A rewind took back writes at times that nobody could read

- **How it showed.** A model that wrote none of the code found it by reading. It was never released.
- **Cause.** A rewind [among clients](../rewind-among-clients.md) postponed its block whatever became of its times. If it repaired a load that had failed with no block, that load's span still hid them, though the result named them. And an agent of 0.3.1 drops `readableThrough` when it rewrites the ledger or the cluster's row. A repair of one collection did not even look for clients, as it has no time for undoing.
- **Fix.** `RewoundTimes` asks both questions. Unless the times will be readable, the leader looks for clients and blocks at once, the rounds block as soon as they meet a client, and the result names no times. The repair of a rewind that failed among clients still postpones, as that span hides nothing.
- **Left.** A client that began after the leader had found the scope quiet still lost writes. [The fix for that](quiet-switch-loses-writes.md) replaced this one, with its mutant `POSTPONES_IN_A_REPAIR`.
- **Test.** `RestoreSimulation.AmongFitfulClients`, with the mutants `POSTPONES_IN_A_REPAIR` and `POSTPONES_BESIDE_AN_OLDER_AGENT`.
