# Moving the store, and the decisions that go along

**Problem.** The move was a loop of 115 lines in the `init` command, which no simulation could run. It guessed from the address whether a store was another.
Three places each had their own list of what a store must be given from the cluster's records.

**Decision.**
- `owner/StoreMove` is one try at a move. `MoveSimulation` runs it among other moves, erasures, withdrawals and operations, with lost and late requests, pauses and kills.
- `owner/Decisions.join` gives each side what it lacks. A move, a new holder of the log and the periodic task all call it.
- A store has an id, and the cluster notes which it met at each address. A new endpoint is the same store only if that id is there. Where that cannot be told, it is a move.

**Options for the id.**
- A trial write at the new address, looked for at the old one. It is exact, but the old address is often gone, which is why it changes.
- A field of the ledger or of the owner's record. `copy` takes those along, and release 0.2.1 drops what it does not know.
- The key of an empty object in a folder of its own. Chosen: it cannot be damaged, and 0.2.1 neither copies nor removes it. Another tool copies it with the rest, so such a copy under the same bucket and prefix still passes for the store, as before.

**What the simulation found.** [Lost decisions](bugs/init-undid-a-decision-made-meanwhile.md). Of seeds 0 to 499, these many lost one:

| The move | Withdrawal | Exclusion |
|---|---|---|
| Only the settings are written conditionally, as before | 10 | 70 |
| The cluster's copy of the records too, and a try first outdates earlier tries | 0 | 50 |
| Every write is conditional, but earlier tries are not outdated | 0 | 1 |
| Both | 0 | 0 |

Two of 3,000 further seeds still lost an exclusion. A try found its own names already written by an earlier one, wrote nothing, and so did not stop an outdated try's write.
An `init` that names exclusions now always writes a new version on both sides. Those two seeds are pinned. Without the outdating of earlier tries, the first seed that fails is now 957, so a unit test guards that in place of a mutant.

At first 3% still failed, as the simulated store's log ended in the cluster's future, which looks like old disks. That was the simulation's mistake, but [a real store can look so too](bugs/way-back-from-a-copy-was-no-move.md).

**Not built: each decision as an immutable fact, joined by union.** Only erasures are that.
Agents of 0.2.1 run beside these in an upgrade. They read the versioned lists, and write withdrawals and kept backups there. So the lists would have to stay, and be reconciled with the facts: one more mirror, and none fewer, until a later release.
A union also needs an order between a decision and its reversal, and cluster time gives none across old disks.
Retention keeps its own rule, that the longer span wins. Dirty spans and paused expiry must reach the store in order with the log, so its holder copies them.
The simulation has no agents that write a log during the move, and no old disks; `MoveIT` and `OldDisksIT` have.

**Size.** This and the other single answers were expected to remove about 2,000 lines, and added about 480: 260 here, 180 for [copied collections](which-collection-continues-which.md) and 125 for [the oplog](one-reader-of-the-oplog.md).
Code for agents before 0.2.1 was only 45 lines, as nearly all that names an old release reads its stores. Merged repeats were 50.
