# Labels, kept backups, a protected cluster and `describe`

**Problem.** A model that played an operator replaced production with staging's script, could keep the state before a migration only by raising the retention of everything, and exported a whole store to learn its collections.

**Where a hold lives.** The first plan was a folder of holds, mirrored in a control row. That is one more mirror, and `copy` would have had to order it before the ledger.
A field of the backup's outcome needs none of that: whatever has the backup has its hold. The price is that 0.2.1 would strip the field, so such a ledger gets `leastWriter` 2, and there is no way back from then on.
A hold cannot be added to a backup afterwards.

**A withdrawn backup.** The policy passes over one, and the next stands in. Nothing stands in for a held one, so it is kept through an operator's withdrawal, which may be reversed. One that the self-check withdrew is not: its base might never be written, and the floor waits for that.

**A label used twice** is refused where it is read. Taking the newest would suit a deploy script, but would restore the wrong state after a second, failed deploy.

**Protection** is checked by the command, as it guards against a slip and not against a thief. A wrong `--confirm` refuses even a partial restore or an unprotected cluster, since it shows that another cluster was meant.

**`describe`** counts as a restore's plan does. The schedule and the rules were only in the cluster, so `init` and the log's holder now note them in the store. Nothing acts on that note, so it needs no rule for which side wins.
