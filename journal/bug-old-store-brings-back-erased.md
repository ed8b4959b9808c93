# `restore --from` an earlier store brings an erased document back

Found by a model that wrote none of the code. It is open, and no fix has been tried.

- **How it shows.** A new cluster is restored from the old prefix and gets a new one. After `forget`, a second restore from the old prefix has the document.
- **Cause.** Another store's collections are matched by UUID, as it may hold strangers under the same names. `forget` learns a loaded collection's source from the log, and this load was before the log began.
- **What would mend it.** A restore could leave each loaded collection's source in the control tables, for `ErasureSubject` to add. Those erasures must then outlast the own store's floor too. Matching by name would leave out strangers' documents.
- **Test.** `KeptOutIT.theStoreThatACollectionWasLoadedFromDoesNotBringThemBack`, an expected failure.
