# `lost+found` kept a member that missed a restore down for good

Found by a model that wrote none of the code.

- **How it showed.** The agent failed with `AccessDeniedException` each time that it measured the data folder, and never set the files aside.
- **Cause.** The walk threw at any folder that it could not list. The tests ran as a user who can read everything.
- **Fix.** Such a folder counts as empty.
- **Test.** `DataFolderTest`, which gives up root's right to read.
