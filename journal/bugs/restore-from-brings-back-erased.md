# `restore --from` brought erased documents back when the own bucket took no writes

Found by a model that wrote none of the code.

- **How it showed.** The plan promised to delete them, and the restore left them live and exited with 0.
- **Cause.** A store that refused the pin counted as no store, and so as an empty list.
- **Fix.** `HeededErasures` reads the cluster's own copy of the list, and the own store if that answers at all.
- **Test.** `KeptOutIT.anOlderCopyDoesNotBringThemBackOnceTheStoreIsLost`.
