# Large witnesses ran a build of files out of memory

Found by a model that wrote none of the code.

- **How it showed.** With 288 MB, 40 collections that each had one 3 MB document with an indexed array made the build die again and again, while the restore held the lock.
- **Cause.** The first document with each multikey path was kept whole as its witness, and all collections' witnesses are held and encoded together.
- **Fix.** Only documents of up to 64 KB are witnesses. An index with an array that only larger ones have is left to the server. That depends on the set of documents alone, so every member decides alike; a budget of bytes would depend on which thread met what first.
- **Test.** `FileBuildTest.keepsNoLargeDocumentAsAWitness`.
