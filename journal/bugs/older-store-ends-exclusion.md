# An older store ended exclusions and the keep policy

Found by a model that wrote none of the code.

- **How it showed.** Excluded documents were stored and monthly backups no longer kept, while `status` named the exclusion.
- **Cause.** Agents go by the store's lists, only `init` wrote them, and it preferred a copy's older list to the cluster's.
- **Fix.** Every log holder [compares the two](../records-in-the-cluster.md) before it reads an entry. A keep policy is only ever lengthened that way, as nobody has agreed to lose that store's kept backups.
- **Test.** `StoreRecordsTest`, and `MoveIT.anOlderCopyGetsWhatWasDecidedSince`.
