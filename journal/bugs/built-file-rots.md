# A built file that the disk damaged was swapped in

Found by a model that wrote none of the code.

- **How it showed.** One bit of a built table was changed after the build. The member took the file, and counts and sizes showed nothing.
- **Cause.** Files were read back as they were written and never again, though they may wait for hours.
- **Fix.** Every block is checked against its parent's checksum. A member does that when it is allowed to stop, while it still serves, and reports it as progress.
  Damaged files are built again, once. A swap that no such check has just preceded, as for a member that missed the restore, reads them under the lock.
- **Rejected.** Always reading under the lock: the member would be down for as long, and after two minutes the holder takes it for lost. Reading before the
  permission, on all members at once: that is faster, but leaves the others' restarts uncovered.
- **Cost.** One more read of the files on each member, in turn.
- **Test.** `MemberFolderIT.aTableThatHasRottedSinceItWasBuiltIsRefused`, `FilesFaultsIT.filesThatRotBeforeTheirTurnAreBuiltAgain`.

For fresh files that read has since [moved behind the swap](../second-read-after-the-swap.md).
