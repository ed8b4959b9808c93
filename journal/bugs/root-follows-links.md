# Root followed links in a folder store

Found by a model that wrote none of the code.

- **How it showed.** The folder's owner made `.cutline` a link. Root's `copy` then deleted the old files at its target.
- **Cause.** Only the last name of a path was opened without following links.
- **Fix.** Every name below the root is checked. A link can appear after the check, so root also makes its changes with the owner's file system identity.
- **Not chosen.** Java's `SecureDirectoryStream` can make neither a folder nor a hard link.
- **Test.** `FolderStoreTest`.
- **Left.** Only the check protects reads, and a folder that its owner cannot reach on that host.
