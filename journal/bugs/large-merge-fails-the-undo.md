# One large merge failed the whole undo

A model that wrote none of the code found this.

**How it showed.** The damage removed 9 MB and a client added 9 MB. No document was undone.

**Cause.** The driver's refusal of the size was not taken for a refusal of one document.

**Fix.** A merge over 16 MB is a conflict, in the plan too. The driver's refusal halves the batch like the server's.

**Test.** `UndoRulesTest.aMergeThatNoServerWouldStoreIsListed`.
