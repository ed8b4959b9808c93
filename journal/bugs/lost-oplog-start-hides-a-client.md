# An oplog that had lost its start hid a client

Found by reading, while the restore's searches of the oplog were brought into one class.

- **How it showed.** With a primary that was synced during a restore, the searches for a client's discarded write and for a transaction across the switch found nothing, though the write was there. A restore would have called its undo exact, or reported success over part of a transaction.
- **Cause.** Only the proof of the restored collections went through `OplogSince`. Nine other searches asked the primary, and took an empty answer for "none".
- **Fix.** All go through `OplogSince`, whose result says whether it is whole. Those two, and the search for lost zones, ask a peer and otherwise report the doubt. A search that is only a hint says so by its method's name. `LayersTest` lists who else may name the oplog.
- **Test.** `OplogSinceIT`.
