# A large stuck transaction stopped a full backup

Found by a model that wrote none of the code.

- **How it showed.** A frozen former primary left a transaction of 150,000 documents prepared. With one member of three away, `backup --full` did not end.
- **Cause.** The copy kept such a transaction's keys in the heap, and past 16 MB waited for it to end instead.
- **Fix.** The keys are sorted into a temporary file, `run/KeysOnDisk`, and there is no limit.
- **Test.** `KeysOnDiskTest`, and `StuckTransactionIT` for the copy. No test of the suite has a stuck transaction of that size; one was run on a real cluster.
