# A restore took back the state of an excluded encrypted collection

Found by reading, and shown with a real encrypting client, by a model that wrote none of the code.

- **How it showed.** `vault.cards` had Queryable Encryption and was excluded. A restore left it alone, and took `enxcol_.cards.esc` and `.ecoc` back. Encrypted queries then found 5 of 10 and 0 of 5 documents. `--except` did the same.
- **Cause.** The state collections counted as ordinary ones.
- **Fix.** `EncryptionState` adds them to what the scope leaves alone, unless it replaces all of their database. The plan and the result name them, and agents of 0.3.0 read that list too. `--only` of one is refused without `--as`.
- **Why by database.** A client may choose their names, so a name does not prove whose they are. The cost: if a restore drops an encrypted collection and spares a neighbour, its state stays behind.
- **What that fix missed.** The command listed them once. State that a client made while the restore prepared was emptied or dropped. State made after a restore had failed was in the repair's list and not in the mark's, so every repair was refused. Both were found by a model that wrote none of the code.
- **Second fix.** `Scope` itself spares them, whenever they are made, and a repair need not replace what the failed scope spares by that rule. The list remains, so the plan and the result name those that existed when the command ran. Agents of 0.3.0 spare only those.
- **Tests.** `ExclusionIT.theStateOfAnEncryptedCollectionStaysWithIt`, `EncryptionStateTest`.
