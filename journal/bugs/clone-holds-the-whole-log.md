# A clone that held the whole log took the store

A model that wrote none of the code ranked this known issue among those that can harm data.

**How it showed.** A cluster is shut down, and a copy of its disks starts first under the same host names. Its oplog has the stored log's last entry, so it goes on writing its own data into the original's history. So does a copy whose oplog starts after the stored log.

**Cause.** Everything that was compared is on the disks, except a deployment name, which is off by default.

| Option | Result |
|---|---|
| Have `init` require a name | Breaks every script that calls `init`. A name in a unit's environment file is copied with the machine, too |
| `/etc/machine-id`, or the firmware's UUID | The first is on the disk. Only root can read the second |
| Every interface's address | A container gets a new one at each start, so each restart would stop the backups |
| Record each agent's site in the store | A new kind of object for `copy`, `verify` and older agents to know |
| Record it in the control tables | Chosen. The copy inherits the rows, and that is what gives it away |

**Fix.** A site is a digest of a word in the state folder, the network cards that have a device, and the Kubernetes namespace. An agent whose site differs from its row needs the stored log to end in the leading group's current term. A copy starts with an election, and none of its agents may store an entry after it.
The term needs no clock, which comparing a member's uptime with the log's end would.

An [earlier fix](clone-takes-the-store.md) rejected the state folder as proof of being the original. Here it is only a sign of being a copy.

**Wrong guess.** I first trusted an agent with no row, so that an upgrade could not stop the backups. A model that wrote none of the code then ran agents on every member of a copy whose original had one member without, and got the copy's document back from a restore. Such an agent now needs the same proof, once the leading group has a row.

**Cost.** One more control read each time that an agent judges its store. A config group that restarts wholly on new machines needs a take-over or a name.

**Test.** `CopiedClusterIT.aCopyWithTheSameHostNamesAndTheWholeLogStandsBackOnOtherMachines`, `OwnerWatchTest` and `SiteMarkTest`. Real cloned machines were not tried.

**Still open.** A copy that keeps all three, as a hypervisor can arrange, and a copied shard.
