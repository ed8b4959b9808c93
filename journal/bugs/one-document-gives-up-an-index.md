# One odd document had the server build a whole index

Found by a model that wrote none of the code.

- **How it showed.** One document in 400,000 had 5 as an int and as a long in an indexed array. The restore was exact, but waited 66 of its 81 s for one core of the server. So did a multikey document of 70 KB, and a wildcard over 60,000 array fields.
- **Cause.** The build's only answer to a doubt was to give the index up.
- **Fix.** Each of those causes is gone: see [the decision](../odd-documents-and-indexes.md).
- **Test.** `ServerKeysIT`, `IndexKindsIT`, `WrittenKindsIT`, and in `FileBuildTest`, `onlyNamesALargeWitness` and `aWildcardIndexTakesAnyNumberOfArrayPaths`.
