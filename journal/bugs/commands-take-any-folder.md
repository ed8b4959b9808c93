# Commands took any folder at the path for the store

Found by a model that wrote none of the code.

- **How it showed.** `delete` succeeded in a private copy. `init` began an empty history in a tracked copy's bare mount point.
- **Cause.** Only `init` looked for the token, and only `copy` knew its tracked folders.
- **Fix.** Commands look for the token or id as they open the store. Before a change they call a vote, which exposes a fresh copy too. `init` marks no tracked copy.
- **Tests.** `FolderProofTest`, `FolderStoreIT`.
