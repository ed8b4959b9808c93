# `undo --bad` removed a good document that had just been put back

A model that wrote none of the code found this.

**How it showed.** An item that was always free was deleted, and put back by an undo or `restore --id`. A later `--bad '{"price": 0}'` over both removed it, with no conflict.

**Cause.** Any insert after which a document matched was the damage, whoever had made it.

**Fix.** If an undo or a restore made that insert, the document is listed and stays. It is not passed over, as a reversal may have brought a bad insert back.

**Test.** `UndoRulesTest.aDocumentThatMatchesAsItWasPutBackIsListedAndNotRemoved`.
