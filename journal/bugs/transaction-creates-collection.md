# A restore missed a transaction that created its collection

Found by a model that wrote none of the code.

- **How it showed.** A transaction inserted into a dropped collection, and stayed open during that collection's restore. Writes were not blocked. The commit was acknowledged
  and then replaced, and no restorable time held it.
- **Cause.** Open transactions are found by the names on their locks, and a collection has no name there until it is committed.
- **Fix.** A lock with no name counts if the same transaction locks a database that the restore touches, or one with no name.
- **Cost.** A transaction that creates another collection there, or reads one that does not exist, looks the same. It also causes a block.
- **Test.** `PartialSwitchIT.norCanOneThatCreatesTheCollection`.
