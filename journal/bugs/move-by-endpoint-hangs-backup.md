# Moving to the same bucket name on another server hung a running backup

Found by a model that wrote none of the code.

- **How it showed.** The logs moved, and the backup's jobs waited for them in the old store for ever.
- **Cause.** Another endpoint alone was always taken for the same store.
- **Fix.** During an operation, `init` refuses an endpoint whose store is a copy or is empty. It still takes a new address for the same store, which an operation may need in order to end.
- **Test.** `MoveIT.aCopyUnderTheSameNameOnAnotherServerIsAnotherStore`.
