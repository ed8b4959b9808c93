# One flipped bit made a whole copy unreadable

Found by a model that wrote none of the code.

- **How it showed.** Damage to the `encryption` mark or the newest link of the layers, which costs the first store nothing, stopped every reader of a copy.
- **Cause.** Readers go round those by the first ledger and by the link before, and `copy` took neither.
- **Fix.** It takes the first ledger, and writes a spare of each chain's newest link. The link before would not do: it can name layers that the copy never had.
- **Test.** `StoreCopyTest.theCopyOutlastsDamageToTheNewestLinksAndHasTheFirstLedger`.
