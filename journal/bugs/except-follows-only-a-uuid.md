# `--except` dropped its collection once that had another name and UUID

Found by a model that wrote none of the code.

- **How it showed.** `restore --except shop.audit` said done, and the collection was gone. It had been renamed into another database, renamed and moved, loaded by an earlier restore and renamed, or renamed while this one prepared.
- **Cause.** The refusal compared the UUIDs of the restored time with the live ones, once, in the command.
- **Fix.** `RenamedExceptions` runs in the command, and in each of the leader's three checks. It looks only at collections in the scope that are new since its last look, and follows each back through `Descent`, the recorded loads and the recorded renames. Where a rename between databases has several possible sources, all of them count.
- **Wrong guess.** I let the command read the live oplogs too. That passed every case, none of which has logins, and failed the first test that used the `operator` role. The command now reads the store and the control tables alone. I also let damage to the log after the restored time fail the check, which now goes on with the oplogs.
- **Not chosen.** Sparing the renamed collection would have to rewrite a request that is already running, and its new name may be one that the backup needs.
- **Cost.** With `--from`, a target that has collections of unknown origin has its oplogs searched once.
- **Left.** With `--from`, a rename between databases that no oplog and no record shows any more is not seen.
- **Test.** `FormerNamesTest`, and `NamesIT` for the message.
