# A byte order mark became part of a secret

Found by a model that wrote none of the code.

- **How it showed.** A file that an editor had saved with a mark kept it in `--password-file`, `--key-file` and `--share-secret`. `roles` would set a password that nobody could type.
- **Cause.** Three readers of such files, of which only that of `--node-file` dropped the mark.
- **Fix.** One reader, `SavedFiles`. A text file in another encoding is refused, with the one to use.
- **Test.** `SavedFilesTest`.
