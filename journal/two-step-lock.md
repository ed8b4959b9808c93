# Taking the lock in two steps

A request for the lock can arrive, or commit, any time after its command has given up.

| Option | Verdict |
|---|---|
| Print the id, and say "may be running" after every error | Needed, but not enough: a frozen router still starts the restore hours later |
| A deadline on the database's clock in the insert | Stops a late arrival. Not an insert that arrives in time and commits when the majority is back |
| A "not confirmed" field in the operation | Agents of the last release would ignore it and start, and a newer one might then expire a running restore |
| A reservation for each command, which others may take away | Racing commands can take it from each other for ever |
| **One anonymous vacancy, which any operation may replace** | Chosen. The second step is a compare-and-set, so it dies with the row. Older agents see a kind that they do not know, and leave it alone |

It costs one more majority write and one read for each operation. The second write can still be in doubt, and then the command says so. The doubt ends when the
vacancy does: at the next operation, at `cutline wait` or `cancel`, or after 30 s. The last release's agents do not delete it, and their schedule waits for it, so the agents are upgraded before the command.

The leader's own look for an earlier result stays. A read may be stale, and the last release's command still inserts the row itself, as half of the simulation's restores do.

While `init` moves the store, it holds a vacancy that no operation may replace for a minute.
