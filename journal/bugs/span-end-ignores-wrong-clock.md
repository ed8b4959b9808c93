# A span could end at a time of day that has no meaning

Found by a model that wrote none of the code.

- **How it showed.** After a server's clock had jumped, `restore` refused a time of day that `undo --until` and `withdraw` accepted. The undo left half of the damage.
- **Cause.** The check ran where the cluster is opened at a time. Nothing opens it at the end of a span.
- **Fix.** `TypedTime.settle` makes the check, and `history --until` now passes through it too.
- **Test.** `TypedTimeTest`.
