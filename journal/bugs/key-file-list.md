# `--key-file` did not read a list of keys

Found by a model that wrote none of the code.

- **How it showed.** With the list form that a key rotation leaves, `roles` and `uninstall` could not log in.
- **Cause.** The whole file, less blank space, was taken for one key.
- **Fix.** `ClusterKeys` takes the first key of the list. Every member that has this file accepts it.
- **Test.** `ClusterKeysTest`.
