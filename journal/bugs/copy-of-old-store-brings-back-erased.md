# A copy of an earlier store, or a store that was only left, brought an erased document back

Found by reading, by a model that wrote none of the code, and then reproduced by the tests.

- **How it showed.** `restore --from` gave a document that had been forgotten since, at a time when its collection had had another UUID. With the same UUID it did so once the cluster's own floor had passed the `forget`.
- **Cause.** An erasure's names counted only under the bucket and prefix that its collection was loaded from, and only such a store kept it from expiring.
- **Fix.** A store is known by its leading group's id, which its copies share. `EarlierStores` records that id before a restore reads it, and each store that `init` leaves.
  If no collection at that time has one of the erasure's UUIDs, `ErasuresElsewhere` follows them through that store's log, as `forget` does in the cluster's own. Left stores and stale copies hold erasures in the control tables.
- **Tests.** `ErasuresElsewhereTest`, `StoreRecordsTest`, `KeptOutIT.norDoesOneThatWasOnlyLeftWhateverNameAndUuidTheCollectionHadThere`.
- **Cost.** In that case the command and each group's agent read the store's catalog changes once. After a move, erased ids stay in `admin.cutline.erasures` until the old store is seen to be empty or gone.
