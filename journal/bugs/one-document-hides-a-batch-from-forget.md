# One unreadable document hid 31 others from `forget`

Found by a model that wrote none of the code, by reading.

- **How it showed.** A kept backup had one document in doubt. Ids that were named beside it, and that only this backup had, counted as never stored.
- **What it cost.** They were still recorded as typed. But `forget` did not refuse an id that was typed as another type than the stored one, so it said done and left that document.
- **Cause.** `ErasureSubject` looks 32 ids up at once in every part, and took any `Unfoldable` for a lost collection.
- **Fix.** After such a failure it asks each part for each id.
- **Test.** `SalvageTest.aDocumentInDoubtHidesNoOtherFromAnErasure`.
