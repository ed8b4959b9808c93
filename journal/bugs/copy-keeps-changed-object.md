# `copy` never mended an object that had changed in the copy

Found by a model that wrote none of the code.

- **How it showed.** One bit flipped in a run of the second store. Every later `copy` said done and offered the backup, whose restore failed.
- **Cause.** `copy` took an object of the right size for copied, and no agent reads a copy.
- **Fix.** After publishing, `Scrub` reads the next share of the copy in key order, and replaces what fails its checksums with the source's object. The share follows the time that the run
  added, so a round takes a week on any timer. A link or record is replaced through the fence, since no later run would miss it after a kill.
- **Tests.** `StoreCopyTest.aRunThatHasChangedInTheCopyIsCopiedAgain` and `runsThatEachReadOneObjectBackReachAllOfThem`.
- **Cost.** The copy is downloaded once a week, and 16 MB in each run.
- **Not chosen.** ETags and dates show an overwrite, but not a disk that rots, and not every server has them. A note from `verify --from` would need someone to run it, with the right to write.
