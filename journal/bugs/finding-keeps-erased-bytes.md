# A rolling index build kept erased bytes past the printed date

Found by a model that wrote none of the code.

- **How it showed.** The self-check had a finding about any collection of that shard, shortly before twice `--retain` had passed since the deletion. The images still held the document after the date.
- **Cause.** No base was written at the floor while the group had any finding, even one days above the floor.
- **Fix.** Only a finding that could enter that base holds it back: one that begins before the floor, and that the base's source has not mended.
- **Test.** `ErasureDeadlineTest.norIfLaterHistoryWasFoundWrong`.
