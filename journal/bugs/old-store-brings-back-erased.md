# `restore --from` an earlier store brought an erased document back

Found by a model that wrote none of the code.

- **How it showed.** A new cluster was restored from the old prefix and got a new one. After `forget`, a second restore from the old prefix had the document.
- **Cause.** Another store's collections are matched by UUID, as it may hold strangers under the same names. `forget` learned a loaded collection's source from the log, and this load was before the log began.
- **Fix.** Before the switch, a restore's leader adds each loaded collection's name and source to `Origins` in the control tables, and `NameHolders` treats those like the loads that the log shows.
  The cluster keeps such an erasure past its own store's floor, until the other store is seen to be empty or past it too.
  A second model then restored a time at which the collection had had yet another UUID in that store. So there the erasure's names count too.
- **Tests.** `KeptOutIT.theStoreThatACollectionWasLoadedFromDoesNotBringThemBack`; `NameHoldersTest`; `StoreRecordsTest` for the expiry.
- **Cost.** One read and one write of a row in the switch. While such an erasure is overdue, an agent reads the other store's ledger once an hour. If it never can, the ids stay in `admin.cutline.erasures`.
- **Not chosen.** Matching by name would leave out strangers' documents. A row for each restore would grow with every nightly refresh.
- **What is left.** Release 0.2.0 left no such record. Copies, and stores that were only left, have [their own entry](copy-of-old-store-brings-back-erased.md).
