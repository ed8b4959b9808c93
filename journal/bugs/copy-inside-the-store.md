# `copy` into a folder of the store made the store unreadable

Found by a model that wrote none of the code.

- **How it showed.** With the store at `s3://backups/bars`, `copy --to s3://backups/bars/kept` said done. Then `list`, `restore` and every backup failed with "cannot read stored object kept/copy/fence/…".
- **Cause.** Only [the same place](copy-onto-itself.md) was refused. The copy's objects were read as versions of the list of kept backups. `init --store` and `promote --store` had the same gap.
- **Fix.** Before the first write, `Nesting` refuses two addresses of which one lies in the other under a name of the layout.
- **Not chosen.** Refusing all nesting. `bars/offsite`, `bars/copy` and the bucket's root share no key with the store, and may be in use.
- **Limit.** It compares the two addresses as text. It does not see through another spelling of the endpoint or a symbolic link, and knows of no third store.
- **Test.** `NestingTest`, which also holds the names against `docs/format.md`, and `SafeDefaultsIT.neitherACopyNorAMoveGoesIntoAFolderOfTheStore`.
