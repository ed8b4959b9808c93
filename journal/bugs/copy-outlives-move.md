# A run of `copy` that outlived a move destroyed the live log

Found by a model that wrote none of the code.

- **How it showed.** Resumed after `init --store`, it replaced the agents' slots as damaged, or put the old store's layers on top of theirs.
- **Cause.** It checked the copy once, at the start of a pass.
- **Fix.** The [fence of a copy](../copy-fence.md).
- **Test.** `StoreCopyTest.aRunThatIsPausedAtAnyWriteSpoilsNothingOfAClusterThatMovesIn`.
