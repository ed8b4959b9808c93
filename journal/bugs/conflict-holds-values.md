# A conflict's reason held the document

A model that wrote none of the code found this.

**How it showed.** A newer 2dsphere index refused an old value, and the list kept the whole document.

**Cause.** The server's message was stored as the reason.

**Fix.** Only its code is.

**Test.** `UndoIT.aRefusalIsListedWithoutTheDocument`.
