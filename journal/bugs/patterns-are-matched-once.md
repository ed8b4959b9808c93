# A restore by pattern kept a match that was made while it prepared

Found by a model that wrote none of the code.

- **How it showed.** During `restore --only 'shop.orders*'` a client made `shop.orders_feb` and moved an order there in a transaction. The restore said done, and the order existed twice. A rename did the same, and so did a new database beside `--except`.
- **Cause.** The command turned the choice into a list of names, and `Scope` asked only that list.
- **Fix.** `Scope.covers`, `touches` and `place` ask the choice too, so every route treats a pattern as it treats a database. A pattern never counts as one collection, whose switch may go without the block. Such a restore needs every agent upgraded.
- **Not chosen.** Matching again and refusing would throw away hours of staging for ordinary use.
- **Test.** `NameChoiceTest`.
