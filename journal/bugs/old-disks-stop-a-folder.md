# Old disks stopped a cluster with a folder store

Found by a model that wrote none of the code.

- **How it showed.** After the disks went back, every agent took the real folder for a copy.
- **Cause.** The control row went back to a token that had been deleted.
- **Fix.** Tokens are numbered, and a later one passes.
- **Test.** `FolderProofTest.aRowThatWentBackWithTheDisksStillFindsItsFolder`.
