# A `$out` to an excluded collection was stored if its target could not be told

Found by a model that wrote none of the code.

- **How it showed.** The store's objects held the documents if it began together with a `$out` to a kept collection and neither was seen writing. On 7.0 across shards, a second apart was enough.
- **Cause.** The server does not always show which operation fills which working collection, and in doubt the documents were stored so as not to lose the kept one.
- **Fix.** In doubt they are left out and marked. At a rename to a kept name, `KeptOutputs` logs all the collection's writes again at the rename's time, from the oplog, and replaces its catalog entry with an unmarked one.
  That is harmless for a collection that is whole, so a new holder does it unless the store shows it whole. An image that leaves one out writes a no-op that tells the log. No format changes.
- **Tests.** `KeptOutIT.outputsThatCannotBeToldApartAreStoredOnlyOnceTheyTakeAKeptName` and `oneThatOnlyACopyHasLeftOutIsWholeThenToo`; `KeptOutputsTest`; `ServerDestinationsIT`.
- **Cost.** In doubt only, the log waits at the rename while it reads the output, and sorts it on disk. If the oplog has lost its start, the disk has no room, or an agent of 0.2.0 holds the log at the rename, the kept collection is missing until the next backup.

| Not chosen | Why |
|---|---|
| Hold the log until the target shows | A slow `$out` would stop every later time from being restorable |
| Store it, and delete it after the rename | Slices are shared and immutable, and copies and versions would have it by then |
| Always decide at the rename | Every kept output in such a database would hold up the log, and one larger than the oplog would be missing |
