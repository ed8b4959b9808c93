# A finding in a new store's first backup withdrew every time of the old store

Found by a model that wrote none of the code.

- **How it showed.** A rolling index build ended during the first backup after a move. A kept backup of the store that was left was then refused. This came with two fixes, and was in no release.
- **Cause.** With no done backup, the finding reached back to the beginning of time. Withdrawals now hold in earlier stores too.
- **Fix.** It reaches back only to the start of that store's log.
- **Test.** `CatalogCheckTest.butNotFromBeforeTheStoresOwnLog`.
