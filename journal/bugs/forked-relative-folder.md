# A forked server with a relative `--dbpath` was refused

Found by a model that wrote none of the code.

- **How it showed.** The refusal advised running the agent as `mongod`'s user, which it was.
- **Cause.** The path was resolved against the server's working folder, which a forking server leaves.
- **Fix.** The folder is that of the lock file which the server has open.
- **Test.** `DataFolderTest.aServersFolderIsFoundWhateverItsWorkingFolder`.
