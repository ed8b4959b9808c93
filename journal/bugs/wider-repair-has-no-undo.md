# A repair that covered more than the failed restore destroyed the rest with no undo

Found by a model that wrote none of the code.

- **How it showed.** `restore --only shop` failed as dirty, with writes open. A whole restore then discarded a later insert into another database, and the only copy of a collection that had left an exclusion. No time had either, and `--no-undo` was not asked for.
- **Cause.** Any dirty mark turned off every check of the way back, as a mixed state is not worth going back to. That holds only for the part that is mixed.
- **Fix.** `WiderRepair` looks at what the repair replaces beyond that part: at the start, after preparing, and last before the switch. It refuses if a document or definition there has changed since the dirty span began, if the store cannot give some of it back, or if it adds `--users`. The plan of a repair says that it has no undo.
- **Wrong guess.** I first used the search that tells whether a scope is in use. A second model showed that it passes over deletes, definitions and accounts, and says nothing when the oplog has wrapped.
- **A second gap.** A third model failed a restore with `--except`, made an index on the excepted collection, and lost it to a wider repair. I had built "the rest" as a new scope, which dropped the failed one's exceptions. Documents and definitions are now judged by one predicate.
- **Not chosen.** Refusing every wider repair, which the runbook allows and which is often harmless. Offering the dirty span's times for other collections would need no refusal, but changes what every reader offers.
- **Cost.** Such a repair searches the oplogs since the failure, and is refused if they no longer reach that far, or show documents expiring. A repair of the same scope pays nothing.
- **Test.** `RestoreAmongClientsIT.aWiderRepairIsRefusedOnceAClientHasWrittenBesideTheMixture`, and the two after it.
