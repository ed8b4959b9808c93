# An empty shard that was copied late cost every second since it joined

Found by a model that wrote none of the code.

- **How it showed.** No time between `addShard` and the first copy was offered, for any shard, though nobody had written to it.
- **Cause.** `addShard` sets the shard's feature compatibility version, and that write can be dated after the joining. `EarlierImage` then knew nothing of `admin.system.version`, and gave the image up.
- **Fix.** It takes that table from the copy. No restore reads a shard's.
- **Test.** `EarlierImageTest.theServersNoteOfItsVersionIsTakenAsCopied`.
