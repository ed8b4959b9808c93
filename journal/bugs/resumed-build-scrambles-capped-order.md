# A build that went on from another base scrambled a capped collection

Found by a model that wrote none of the code.

- **How it showed.** A spare full backup was deleted during `restore --from --method files`. The restore said done, and all 40,000 documents were out of order.
- **Cause.** A position is a number in a copy, and a time in the log. The saved half had the one, and the rest the other.
- **Fix.** Saved progress names the base of each capped collection. On another base that batch starts again.
- **Test.** `FileBuildTest.numbersACappedCollectionInItsOrderThoughItsBuildIsInterrupted`.
