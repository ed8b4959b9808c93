# After a move, the existing off-site copy was refused for good

Found by a model that wrote none of the code.

- **How it showed.** Every later `copy` said that the copy's ledger was not from this store's history.
- **Cause.** It looked for the copy's version of the ledger in the store. A store that began as a copy has only the versions that its runs saw.
- **Fix.** Where that version is absent, it is enough that the store lists the copy's last backup, with the same time. The logs are compared as before.
- **Test.** `StoreCopyTest.aCopyGoesOnFromTheStoreThatItsClusterHasMovedToButNotFromAnothersCopy`.
- **Not chosen.** Copying every version would not mend the stores that have been moved already.
