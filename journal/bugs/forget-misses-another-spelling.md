# `forget` missed an id that the collation makes equal

Found by a model that wrote none of the code.

- **How it showed.** Under a collation that ignores case, an address was deleted and forgotten in lower case. `forget` exited with 0, and the store still gave the document.
- **Cause.** It recorded the typed bytes. MongoDB had deleted the document by that spelling, but the store has it under another.
- **Fix.** For a collection with a collation, `StoredIds` reads every stored id of the typed one's type, and a server says which are equal. Those are recorded, so readers of any release still compare bytes.
- **Not chosen.** Refusing while any equal spelling lives. Two shards can hold `anna` and `Anna`, so a live one refuses only if the typed spelling was never stored.
- **Test.** `ForgetIT.itTakesTheSpellingThatWasStoredUnderACollation`.
