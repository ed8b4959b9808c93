# `undo --field` passed over a document that its span had deleted

Found by a model that wrote none of the code. A span zeroed a price and deleted the document. `--deletes` brought it back with the zero, and `undo --field price` was then done, with nothing undone or listed.

**Cause.** The span's end state was "absent", and no field of an absent document counts as damaged.

**Fix.** The damaged fields are those that the delete found, and the delete counts as a later write. A `--deletes` that put the same bytes back cancels it, so the field is undone.
If a client or a restore inserted the document with the spoiled value, it is listed. One that stays deleted, or comes back with another value, is passed over as before.

**Test.** `UndoRulesTest.aFieldThatWasSpoiledBeforeTheDeleteIsUndoneOrListed`. One of the 4,000 seeded histories has such an insert, so the model now lists it too.
